"""--create does not make text of dates or amounts. It reads 01/Dec/2013, and for others it stops and names the flag.

Kind: a column of dates or amounts in any spelling that the guess does not know.
CONTROL=1 writes 01-Dec-2013.
"""
from _outside import CONTROL, must, tool, write
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        days = [day.replace("/", "-") if CONTROL else day for day in ("01/Dec/2013", "31/Dec/2013", "01/Apr/2014", "30/Nov/2014")]
        must(c, "load", "t", write(c, "days.csv", "nmi,day,kwh", *(f"6000000001,{day},9.5" for day in days)), "--create")
        ends = c.rows("SELECT min(day), max(day) FROM t")
        demand(ends == [["2013-12-01", "2014-11-30"]], f"the first and last days are {ends}")
        for value, flag in [] if CONTROL else [("1/13/26 0:15", "--time-format"), ("9,25 kWh", "--unit")]:
            code, said = tool(c, "load", "u", write(c, "other.csv", "nmi;value", f"6000000001;{value}"), "--create")
            demand(code and flag in said, f"exit {code} at {value}: {said[-200:]}")
