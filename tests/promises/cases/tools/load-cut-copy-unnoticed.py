"""P56, X38: a copy that ends inside its first row adds no row, from a file or a pipe, wherever the last value is cut."""
from _tools import count, must, tool
from lab import Cluster, case, demand

CUTS = [("INT", "12|50\n"), ("INT", "12|50"), ("FLOAT8", "1.25e1|2\n"), ("DECIMAL(9,2)", "12|.00\n"), ("TIMESTAMP", "2027-01-01 02:00:00+05|:30\n")]


@case
def _():
    with Cluster(1) as c:
        added = []
        for at, (kind, value) in enumerate(CUTS):
            c.sql(f"CREATE TABLE t{at} (meter INT, v {kind})")
            whole, cut = f"meter,v\n7,{value}".replace("|", ""), f"meter,v\n7,{value}".split("|")[0]
            (file := c.folder / "monday.csv").write_text(whole)
            (copy := c.folder / "monday.csv.part").write_text(cut)
            must(c, "load", f"t{at}", file)
            tool(c, "load", f"t{at}", copy)
            tool(c, "load", f"t{at}", input=cut.encode())
            added += [value] * (count(c, f"t{at}") > 1)
        demand(not added, f"copies that are cut at the bar are saved as rows: {added}")
