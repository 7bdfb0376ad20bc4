"""P56, D107: rows that were received together keep one time of receipt, since the key alone tells them apart.

Each meter sends its two readings at 02:05 of summer time. CONTROL=1 has them sent at 01:55.
"""
from _feeds import CONTROL, tool, write
from lab import Cluster, case, demand


@case
def _():
    received = "2025-10-26 01:55" if CONTROL else "2025-10-26 02:05"
    rows = (f"{meter},2025-10-26 {clock},{received}" for meter in range(100) for clock in ("01:00", "01:30"))
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (meter INT, ts TIMESTAMP, received TIMESTAMP, PRIMARY KEY (meter, ts))")
        file = write(c, "a.csv", "meter,ts,received", *rows)
        code, said = tool(c, "load", "t", file, "--zone=Europe/Berlin", "--repeated-hour=earlier")
        demand(code == 0, said[-200:])
        found = c.rows("SELECT received, count(*) FROM t GROUP BY 1 ORDER BY 1")
        demand(len(found) == 1, f"one time of receipt has become two, and load exits with 0: {found}")
