"""D44: a total below four rows is not saved as a reading, whatever its label. CONTROL=1 labels it Total."""
from _feeds import CONTROL, count, tool, write
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (meter TEXT, kwh INT)")
        tool(c, "load", "t", write(c, "a.csv", "meter,kwh", "a,3", "b,5", "c,4", "d,8", f"{'Total' if CONTROL else 'All meters'},20"))
        demand(not count(c, "t WHERE kwh = 20"), "the total is saved as a reading")
