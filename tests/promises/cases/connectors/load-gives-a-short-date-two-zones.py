"""`load --zone` leaves a time alone that names its own zone, also after a date without leading zeros.

CONTROL=1 has the zeros.
"""
from _connectors import CONTROL, must, write
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (meter INT, ts TIMESTAMP)")
        must(c, "load", "t", write(c, "days.csv", "meter,ts", "1,2026-01-05 Z" if CONTROL else "1,2026-1-5 Z"), "--zone", "Europe/Berlin")
        rows = c.rows("SELECT ts FROM t")
        demand(rows == [["2026-01-05T00:00:00Z"]], f"midnight in UTC is saved as {rows}")
