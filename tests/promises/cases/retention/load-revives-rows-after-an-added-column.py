"""P56, P33, P64: a file whose rows have expired adds none when it is loaded again, though the retention has grown and a column was added.

CONTROL=1 adds no column.
"""
import subprocess

from _retention import CONTROL, ago, shorten
from lab import BINARY, Cluster, case, demand

ROWS = 100_000


@case
def _():
    with Cluster(3) as c:
        c.sql(f"CREATE TABLE t (ts TIMESTAMP, {', '.join(f'c{n} INT' for n in range(15))}) WITH (time_column = 'ts')")
        c.sql("CREATE MATERIALIZED VIEW v WITH (retention = 'forever') AS SELECT ts::date, count(*) AS rows FROM t GROUP BY 1")
        file = c.folder / "rows.csv"
        file.write_text("ts,c0\n" + f"{ago(days=40)},1\n" * ROWS)
        load = [BINARY, "load", "t", file, "--url", c.nodes["n0"]["http"]]
        subprocess.run(load, check=True)
        shorten(c, "t", "30 days", 0)
        c.sql("ALTER TABLE t SET (retention = '10 years')")
        if not CONTROL:
            c.sql("ALTER TABLE t ADD COLUMN note TEXT")
        subprocess.run(load, check=False)
        [counts] = c.rows("SELECT (SELECT count(*) FROM t), rows FROM v")
        demand(counts == [0, ROWS], f"of a file of {ROWS} expired rows, the table and the view count {counts}")
