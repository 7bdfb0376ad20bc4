"""The variance of large numbers that differ little, which a sum of squares in doubles cannot give."""

import pyarrow

import report
from tallyfold import ARROW, arrow_stream, batch_path

ROWS = 300_000


def of_large_numbers(ours, theirs, _options):
    """The variance of 10^9 + {0, 1, 2}, which is 2/3."""
    body = arrow_stream(pyarrow.table({"x": [1e9 + row % 3 for row in range(ROWS)]}))
    ours.ask("CREATE TABLE numbers (x DOUBLE PRECISION)")
    ours.gateway().request("PUT", batch_path("numbers", "p", 0), body, ARROW)
    theirs.start_shards(1)
    (shard,) = theirs.shards
    shard.sql("CREATE TABLE peer.numbers (x Float64) ENGINE Memory")
    shard.sql("INSERT INTO peer.numbers FORMAT ArrowStream", body)

    report.header(f"The variance of {ROWS:,} rows of 10^9 + {{0, 1, 2}}", "", "")
    report.row("Tallyfold, `var_pop`", str(ours.ask("SELECT var_pop(x) FROM numbers")[0][0]))
    for function in ("varPop", "varPopStable"):
        report.row(
            f"ClickHouse, `{function}`", str(shard.rows(f"SELECT {function}(x) FROM peer.numbers")[0][0])
        )
