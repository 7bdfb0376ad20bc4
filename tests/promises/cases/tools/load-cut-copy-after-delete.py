"""P56: a copy that is cut inside its first row adds nothing, also once that row has been deleted."""
from _tools import must, tool
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (meter INT, kwh INT)")
        (whole := c.folder / "log.csv").write_text("meter,kwh\n7,1250\n8,3\n")
        (copy := c.folder / "log.bak").write_text("meter,kwh\n7,12")
        must(c, "load", "t", whole)
        c.sql("DELETE FROM t WHERE meter = 7")
        _, said = tool(c, "load", "t", copy)
        rows = c.rows("SELECT * FROM t ORDER BY 1")
        demand(rows == [[8, 3]], f"the table has {rows}: {said}")
