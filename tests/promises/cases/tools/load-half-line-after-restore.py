"""P54, P56: half a line is replaced also if the batch before it was restored without some of its rows."""
from _tools import must, tool
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (n INT)")
        (file := c.folder / "log.csv").write_text("n\n1\n2\n")
        must(c, "load", "t", file)
        c.sql("DELETE FROM t WHERE n = 1")
        must(c, "backup", "--to", c.folder / "backup")
        c.sql("DROP TABLE t")
        must(c, "restore", "--from", c.folder / "backup")
        for written in ("n\n1\n2\n3\n4", "n\n1\n2\n3\n45\n"):
            file.write_text(written)
            _, said = tool(c, "load", "t", file)
        rows = c.rows("SELECT n FROM t ORDER BY n")
        demand(rows == [[2], [3], [45]], f"the table has {rows}: {said}")
