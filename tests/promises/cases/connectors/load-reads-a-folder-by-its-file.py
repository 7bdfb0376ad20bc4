"""D44: a folder such as `rate=1.250/` becomes a column, and where there are two readings `load` stops. Programs write such
folders with a point, whatever their files have. CONTROL=1 gives the file decimal points."""
from _connectors import CONTROL, tool, write
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (rate DECIMAL(10,3), meter INT, kwh DECIMAL(10,3))")
        (c.folder / "rate=1.250").mkdir()
        code, said = tool(c, "load", "t", write(c, "rate=1.250/a.csv", "meter;kwh", "1;1234.5" if CONTROL else "1;1.234,5"))
        rates = c.rows("SELECT rate FROM t")
        demand(rates == ([["1.250"]] if code == 0 else []), f"the table has the rate {rates}, after: {said}")
