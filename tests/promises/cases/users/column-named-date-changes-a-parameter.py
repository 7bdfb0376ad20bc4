"""P21: what an INSERT stores from a time without a type does not depend on a column being called `date`.

CONTROL=1 calls it `day`.
"""
from _users import CONTROL, works
from lab import Cluster, case, demand

DAY = "day" if CONTROL else "date"
SENT = "2027-01-02T00:00:00.000+01:00"


@case
def _():
    with Cluster(1) as c:
        db = c.pg()
        db.execute(f"CREATE TABLE t ({DAY} DATE, ts TIMESTAMPTZ, sent TEXT)")
        works(db, f"INSERT INTO t ({DAY}, ts, sent) VALUES (%(v)s, %(v)s, %(v)s)", {"v": SENT})
        [(day, text)] = works(db, f"SELECT {DAY}::text, sent FROM t")
        demand((day, text) == (SENT[:10], SENT), f"{SENT} is stored as the day {day} and the text {text!r}")
