"""P56: a row that was loaded with its line break is not taken for half a line, and replaced."""
from _tools import must, tool
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (n INT)")
        file = c.folder / "log.csv"
        for written in ("n\n1\n", "n\n1\n2\n"):
            file.write_text(written)
            must(c, "load", "t", file)
        file.write_text("n\n1\n25\n")
        code, said = tool(c, "load", "t", file)
        rows = c.rows("SELECT n FROM t ORDER BY n")
        demand(code != 0 and rows == [[1], [2]], f"the table has {rows}: {said}")
