"""P6: 9999-12-31 23:59, which stands for "for ever", loads with a zone west of Greenwich. CONTROL=1 writes a Z after it."""
from _feeds import CONTROL, tool, write
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (meter INT, valid_to TIMESTAMP)")
        file = write(c, "a.csv", "meter,valid_to", f"7,9999-12-31 23:59:00{'Z' if CONTROL else ''}")
        code, said = tool(c, "load", "t", file, "--zone=America/New_York")
        demand(code == 0, said[-200:])
