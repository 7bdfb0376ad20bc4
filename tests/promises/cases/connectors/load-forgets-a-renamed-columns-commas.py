"""P56, P40: a loaded file with decimal commas is still known after its column is renamed, so the next file is loaded.

CONTROL=1 has decimal points.
"""
from _connectors import CONTROL, count, must, tool, write
from lab import Cluster, case, demand

MARK = "." if CONTROL else ","


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (meter INT, kwh DECIMAL(8,3))")
        monday = write(c, "monday.csv", "meter;kwh", f"1;0{MARK}25", f"2;1{MARK}5")
        must(c, "load", "t", monday)
        c.sql("ALTER TABLE t RENAME COLUMN kwh TO energy")
        code, said = tool(c, "load", "t", monday, write(c, "tuesday.csv", "meter;energy", f"1;0{MARK}75"))
        demand((code, count(c, "t")) == (0, 3), said)
