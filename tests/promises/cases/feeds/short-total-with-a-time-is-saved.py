"""D44: a total of five days with its own date, whose two columns are both sums, is not saved. CONTROL=1 leaves out the price."""
from _feeds import CONTROL, count, tool, write
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (meter TEXT, ts TIMESTAMP, kwh INT, cost NUMERIC(9, 2), price NUMERIC(9, 3))")
        rows = [f"a,2025-01-0{day},{kwh},{kwh * 3 / 10},0.3" for day, kwh in enumerate([3, 5, 4, 8, 7], 1)]
        tool(c, "load", "t", write(c, "a.csv", "meter,ts,kwh,cost,price", *rows, f"All days,2025-01-31,27,8.1,{'' if CONTROL else 0.3}"))
        demand(not count(c, "t WHERE kwh = 27"), "the total is saved as a reading")
