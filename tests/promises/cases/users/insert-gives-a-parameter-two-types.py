"""P21: a parameter without a type has one in all its places, also where INSERT … VALUES computes with it."""
from _users import CONTROL, works
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        db = c.pg()
        db.execute("CREATE TABLE t (ts TIMESTAMPTZ, day DATE, wh NUMERIC, kwh DECIMAL(9,3)); SET TIME ZONE 'Europe/Zurich'")
        insert = "INSERT INTO t VALUES (%(ts)s, date(%(ts)s), %(wh)s::numeric, %(wh)s / 1000)"
        works(db, insert + (" ON CONFLICT DO NOTHING" if CONTROL else ""), {"ts": "2026-01-31T23:30:00Z", "wh": "1500"})
        found = works(db, "SELECT day::text, kwh::text FROM t")
        demand(found == [("2026-02-01", "1.500")], f"the row has {found}, where PostgreSQL stores 2026-02-01 and 1.500")
