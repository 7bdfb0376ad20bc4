"""P56, D45: a partition is given up that had none of a file's rows, but only its marks. The file's new rows are still
loaded, though the table has had a DELETE of another row. CONTROL=1 deletes nothing."""
from _connectors import CONTROL, must, tool, write
from _losses import batch, lose
from lab import Cluster, case, demand


@case
def _():
    with Cluster(6) as c:
        c.sql("CREATE TABLE t (n INT, ts TIMESTAMP) WITH (time_column = 'ts')")
        for n in range(1, 20):
            lines = ["n,ts", *[f"{n},2026-01-01"] * n]
            must(c, "load", "t", write(c, f"{n}.csv", *lines))
            if (partition := batch(c, "~cuts", n)["partition"]) != batch(c, "~0", 0, f"load~{n}.csv")["partition"]:
                break
        if not CONTROL:
            c.sql("INSERT INTO t VALUES (0, '2025-01-01')")
            c.sql("DELETE FROM t WHERE ts = '2025-01-01'")
        lose(c, partition)
        _, said = tool(c, "load", "t", write(c, f"{n}.csv", *lines, "99,2026-01-02"))
        demand([99] in c.rows("SELECT n FROM t"), f"the new row is not loaded: {said.partition('error: ')[2]}")
