"""D44: a total of two small numbers is not saved as a reading, whatever its label. CONTROL=1 labels it Total."""
from _feeds import CONTROL, count, tool, write
from lab import Cluster, case, demand


@case
def _():
    label = "Total" if CONTROL else "Both meters"
    with Cluster(1) as c:
        for nth, rows in enumerate([["a,3", "b,5", f"{label},8"], [f"{label},8", "a,4", "b,4"]]):
            c.sql(f"CREATE TABLE t{nth} (meter TEXT, kwh INT)")
            tool(c, "load", f"t{nth}", write(c, "a.csv", "meter,kwh", *rows))
            demand(not count(c, f"t{nth} WHERE kwh = 8"), f"the total of {rows} is saved as a reading")
