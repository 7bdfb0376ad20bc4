"""P28, D46: a file is loaded in two runs, and the second batch is retracted. Once their partition has been given up,
loading the file again brings no retracted row back. CONTROL=1 loses nothing."""
from _connectors import CONTROL, must, tool, write
from _losses import batch, lose
from lab import Cluster, case, demand


@case
def _():
    with Cluster(3) as c:
        c.sql("CREATE TABLE t (n INT, ts TIMESTAMP) WITH (time_column = 'ts')")
        lines = ["n,ts", "1,2026-01-01", "2,2026-01-02"]
        for end in 2, 3:
            must(c, "load", "t", file := write(c, "rows.csv", *lines[:end]))
        second = batch(c, "~0", 1)
        c.insist("DELETE", f"/v1/tables/t/batches/{second['producer']}/1")
        if not CONTROL:
            lose(c, second["partition"])
        code, said = tool(c, "load", "t", file)
        demand([2] not in c.rows("SELECT n FROM t"), f"the retracted row counts again; load exits with {code}: {said}")
