"""P56, D45: a file's first batch has expired, and a partition that had only its marks is given up. Its new rows are still
loaded, though the table has had a DELETE of another row. CONTROL=1 lets nothing expire."""
from _connectors import CONTROL, ago, must, tool, write
from _losses import batch, lose
from lab import Cluster, case, demand, until


@case
def _():
    with Cluster(6) as c:
        c.sql("CREATE TABLE t (n INT, ts TIMESTAMP) WITH (time_column = 'ts')")
        for n in range(1, 20):
            lines = ["n,ts", f"-1,{ago(days=40)}", f"{n},{ago(days=1)}"]
            for end in 2, 3:
                must(c, "load", "t", write(c, f"{n}.csv", *lines[:end]), "--as", f"{n}.csv")
            marks, rows = (batch(c, ending, 1, f"load~{n}.csv")["partition"] for ending in ("~cuts", "~0"))
            if marks != rows:
                break
        if not CONTROL:
            c.sql("ALTER TABLE t SET (retention = '30 days')")
            assert until(lambda: [-1] not in c.rows("SELECT n FROM t"), 90)
        c.sql(f"INSERT INTO t VALUES (0, '{ago(days=2)}')")
        c.sql("DELETE FROM t WHERE n = 0")
        lose(c, marks)
        _, said = tool(c, "load", "t", write(c, f"{n}.csv", *lines, f"99,{ago(hours=1)}"), "--as", f"{n}.csv")
        demand([99] in c.rows("SELECT n FROM t"), f"the new row is not loaded: {said.partition('error: ')[2]}")
