"""P56, X38: another file of the same name takes no confirmed row away. To refuse it is fine."""
from _tools import must, tool
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (n INT)")
        (file := c.folder / "total.csv").write_text("n\n1")
        must(c, "load", "t", file)
        file.write_text("n\n15\n16\n")
        _, said = tool(c, "load", "t", file)
        rows = c.rows("SELECT n FROM t ORDER BY n")
        demand([1] in rows, f"the table has {rows}: {said}")
