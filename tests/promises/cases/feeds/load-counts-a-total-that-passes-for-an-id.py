"""D44: a short file's total is not saved, though it has a date and a number of its own. CONTROL=1 leaves those out."""
from _feeds import CONTROL, count, tool, write
from lab import Cluster, case, demand

ROWS = ["wh,day,volts", "5,2025-01-01,230", "3,2025-01-02,231", "9,2025-01-03,229", "17,," if CONTROL else "17,2025-01-31,232"]


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (wh INT, day DATE, volts INT)")
        tool(c, "load", "t", write(c, "a.csv", *ROWS))
        demand(not count(c, "t WHERE wh = 17"), "the total is saved as a reading")
