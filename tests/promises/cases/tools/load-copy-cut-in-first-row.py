"""P56, X38: a copy of a loaded file that ends inside its first row adds no wrong value. To refuse it is fine."""
from _tools import must, tool
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (meter INT, kwh INT)")
        (file := c.folder / "monday.csv").write_text("meter,kwh\n7,1250\n8,3\n")
        (copy := c.folder / "monday.csv.part").write_text("meter,kwh\n7,12")
        must(c, "load", "t", file)
        _, said = tool(c, "load", "t", copy)
        rows = c.rows("SELECT * FROM t ORDER BY 1, 2")
        demand(rows == [[7, 1250], [8, 3]], f"the table has {rows}: {said}")
