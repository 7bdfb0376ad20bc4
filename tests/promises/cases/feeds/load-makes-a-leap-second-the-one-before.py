"""P56, D31: under --time-format, 23:59:60 is the next midnight as everywhere else, or is refused. CONTROL=1 writes it in ISO 8601."""
from _feeds import CONTROL, tool, write
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (ts TIMESTAMP PRIMARY KEY, wh INT)")
        day = "2016-12-31" if CONTROL else "31.12.2016"
        file = write(c, "seconds.csv", "ts,wh", f"{day} 23:59:59,1", f"{day} 23:59:60,2")
        code, said = tool(c, "load", "t", file, *[] if CONTROL else ["--time-format", "%d.%m.%Y %H:%M:%S"])
        rows = c.rows("SELECT ts, wh FROM t ORDER BY 1")
        demand(code != 0 or rows == [["2016-12-31T23:59:59Z", 1], ["2017-01-01T00:00:00Z", 2]], f"load exits with 0, and the two rows are {rows}: {said}")
