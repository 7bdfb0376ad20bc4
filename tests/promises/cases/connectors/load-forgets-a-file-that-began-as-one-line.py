"""P28, P56: a file was first loaded when it had one row and no line break after it. It grows, a later row is deleted, and all
its batches are given up. Loading it again does not bring that row back. CONTROL=1 has the line break from the start."""
from _connectors import CONTROL, must, tool, write
from _losses import lose
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (n INT, ts TIMESTAMP) WITH (time_column = 'ts')")
        (file := c.folder / "rows.csv").write_text("n,ts\n1,2026-01-01" + "\n" * CONTROL)
        must(c, "load", "t", file)
        must(c, "load", "t", write(c, file.name, "n,ts", "1,2026-01-01", "2,2026-01-02", "3,2026-01-03"))
        c.sql("DELETE FROM t WHERE n = 2")
        lose(c, "*")
        code, said = tool(c, "load", "t", file)
        demand([2] not in c.rows("SELECT n FROM t"), f"the deleted row counts again; load exits with {code}: {said}")
