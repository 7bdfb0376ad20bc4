"""An hourly reading stamped `08:00-09:00` is loaded at the start of its hour. The end is no offset from UTC.

Kind: a column whose every value can be read as a time, although the column as a whole shows that it means something else.
CONTROL=1 stamps each hour with its start alone.
"""
from _outside import CONTROL, must, write
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        hours = [f"{hour:02}:00" + ("" if CONTROL else f"-{(hour + 1) % 24:02}:00") for hour in range(24)]
        must(c, "load", "t", write(c, "gas.csv", "at,volume", *(f"05/17/2024 {hour},1" for hour in hours)), "--create")
        days = c.rows("SELECT at::date, count(DISTINCT at) FROM t GROUP BY 1 ORDER BY 1")
        demand(days == [["2024-05-17", 24]], f"the 24 hours of 17 May are saved on {days}")
