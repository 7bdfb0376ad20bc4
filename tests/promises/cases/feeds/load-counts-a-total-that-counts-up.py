"""D44: a total of 1 and 2 is not saved as a reading, whatever its label. CONTROL=1 labels it Total."""
from _feeds import CONTROL, count, tool, write
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (meter TEXT, kwh INT)")
        tool(c, "load", "t", write(c, "a.csv", "meter,kwh", "a,1", "b,2", f"{'Total' if CONTROL else 'Both'},3"))
        demand(not count(c, "t WHERE kwh = 3"), "the total is saved as a reading")
