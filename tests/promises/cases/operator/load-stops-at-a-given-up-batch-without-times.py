"""P56, D45: a growing file's new rows are still loaded past a refused given-up batch, also in a table without a time column.

CONTROL=1 gives the table one.
"""
import shutil

from cases.feeds._feeds import CONTROL, tool
from cases.replicas._replicas import give_up
from lab import Cluster, case, demand, until


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (id INT PRIMARY KEY, wh INT)" if not CONTROL else "CREATE TABLE t (id INT, wh INT, ts TIMESTAMP, PRIMARY KEY (id, ts)) WITH (time_column = 'ts')")
        file = c.folder / "readings.csv"
        header, tail = ("id,wh,ts\n", ",2026-01-01\n") if CONTROL else ("id,wh\n", "\n")

        def grow(rows):
            file.write_text(header + "".join(f"{it},1{tail}" for it in range(1, rows + 1)))
            return tool(c, "load", "t", file)

        assert grow(2)[0] == 0
        c.cli("down")
        for shard in c.data("n0").glob("shards/*-*-*"):
            shutil.rmtree(shard)
        c.cli("up")
        assert give_up(c, "t") and until(lambda: c.ask("SELECT count(*) FROM t", timeout_ms=2000)[0] == 200, 60)
        c.save("t", "editor", 1, f"{header}1,5{tail}")
        grow(3)
        code, said = grow(4)
        rows = dict(c.rows("SELECT id, wh FROM t"))
        demand(rows[1] == 5 and {3, 4} <= set(rows), f"the new rows 3 and 4 are not added to {rows}; load exits with {code}: {said}")
