"""P33, D46: a file is loaded in two runs, and the first batch expires. Once their partition has been given up,
loading the file again brings no expired row back. CONTROL=1 loses nothing."""
from _connectors import CONTROL, ago, count, must, tool, write
from _losses import batch, lose
from lab import Cluster, case, demand, until


@case
def _():
    with Cluster(3) as c:
        c.sql("CREATE TABLE t (n INT, ts TIMESTAMP) WITH (time_column = 'ts')")
        lines = ["n,ts", f"1,{ago(days=40)}", f"2,{ago(days=1)}"]
        for end in 2, 3:
            must(c, "load", "t", file := write(c, "rows.csv", *lines[:end]))
        second = batch(c, "~0", 1)
        c.sql("ALTER TABLE t SET (retention = '30 days')")
        assert until(lambda: count(c, "t") == 1, 90)
        if not CONTROL:
            lose(c, second["partition"])
        code, said = tool(c, "load", "t", file)
        demand([1] not in c.rows("SELECT n FROM t"), f"the expired row counts again; load exits with {code}: {said}")
