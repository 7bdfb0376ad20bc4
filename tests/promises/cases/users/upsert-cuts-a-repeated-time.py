"""P21: a time that an upsert stores is still that instant in its DO UPDATE, and is not cut to a date."""
import datetime

from _users import CONTROL, is_taken, works
from lab import Cluster, case, demand

UPSERT = "INSERT INTO meters (id, ts, wh) VALUES (1, %(at)s, 7) ON CONFLICT (id) DO UPDATE SET wh = excluded.wh WHERE meters.installed < %(at)s"


@case
def _():
    with Cluster(1) as c:
        db = c.pg()
        db.execute("CREATE TABLE meters (id INT PRIMARY KEY, installed DATE, ts TIMESTAMPTZ, wh INT)")
        db.execute("INSERT INTO meters VALUES (1, '2026-01-01', NULL, 0)")
        at = "2026-01-01 12:00+00"
        if is_taken(db, UPSERT, {"at": datetime.datetime.fromisoformat(at) if CONTROL else at}):
            [(wh,)] = works(db, "SELECT wh FROM meters")
            demand(wh == 7, f"the meter has {wh}, where PostgreSQL has 7")
