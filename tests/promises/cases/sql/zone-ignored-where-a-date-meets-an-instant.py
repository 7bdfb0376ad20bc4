"""P21: a date or a wall-clock time is read in the session's zone wherever it meets an instant: also in IN, USING and set operations.

CONTROL=1 casts it first.
"""
import os

from _sql import database
from lab import case

CAST = "::timestamptz" if os.environ.get("CONTROL") else ""


@case
def _():
    with database() as db:
        db.must("CREATE TABLE holidays (day DATE)")
        db.must("INSERT INTO holidays VALUES ('2024-01-01')")
        # Reading 1 is at midnight there.
        db.must("SET TIME ZONE 'Pacific/Honolulu'")
        for local in ("day", "day::timestamp"):
            days = f"SELECT {local}{CAST} AS ts FROM holidays"
            db.gives(f"SELECT id FROM readings WHERE ts IN ({days})", [(1,)])
            db.gives(f"SELECT id FROM readings WHERE ts NOT IN ({days})", [(2,), (3,), (4,), (5,)])
            db.gives(f"SELECT id FROM readings WHERE ts <= ALL ({days})", [(1,)], may_refuse=True)
            db.gives(f"SELECT id FROM readings WHERE (meter, ts) IN (SELECT 1, ts FROM ({days}) d)", [(1,)], may_refuse=True)
            db.gives(f"SELECT count(*) FROM ({days}) d WHERE ts IN (SELECT ts FROM readings)", [(1,)])
            db.gives(f"SELECT id FROM readings JOIN ({days}) d USING (ts)", [(1,)], may_refuse=True)
            db.gives(f"SELECT id FROM readings NATURAL JOIN ({days}) d", [(1,)], may_refuse=True)
            for operation, count in ("UNION", 5), ("INTERSECT", 1), ("EXCEPT", 4):
                db.gives(f"SELECT count(*) FROM (SELECT ts FROM readings {operation} {days}) u", [(count,)], may_refuse=True)
