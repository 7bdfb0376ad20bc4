"""P54, P56: `load` knows its files after a restore, also if a keyed table has lost one of their rows to a `DELETE`.
CONTROL=1 goes on in the cluster that was backed up."""
from _backups import CONTROL, must, tool
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c, Cluster(1) as restored:
        export = c.folder / "export.csv"
        export.write_text("meter,kwh\n7,1\n8,2\n")
        c.sql("CREATE TABLE t (meter INT PRIMARY KEY, kwh INT)")
        must(c, "load", "t", export)
        c.sql("DELETE FROM t WHERE meter = 7")
        must(c, "backup", "--to", c.folder / "backup")
        must(restored, "restore", "--from", c.folder / "backup")

        used = c if CONTROL else restored
        export.write_text(export.read_text() + "9,3\n")
        grown, _ = tool(used, "load", "t", export)
        rotated, _ = tool(used, "load", "t", export.rename(c.folder / "export-1.csv"))
        meters = used.rows("SELECT meter FROM t ORDER BY 1")
        demand(meters == [[8], [9]], f"7 was deleted; the grown file gives {grown}, the rotated one {rotated}, and t has {meters}")
