"""P21: date($1) gives the session's day of an instant that is sent without a type, as node-postgres sends a Date."""
from _users import CONTROL, works
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        db = c.pg()
        db.execute("CREATE TABLE t (ts TIMESTAMPTZ)")
        instant = ["2026-02-01T00:30:00.000+01:00"]
        works(db, "INSERT INTO t VALUES (%s)", instant)
        found = works(db, f"SELECT count(*) FROM t WHERE date(ts) = date(%s{'::timestamptz' if CONTROL else ''})", instant)
        demand(found == [(1,)], f"the rows on the day of their own time are counted as {found}, where PostgreSQL has 1")
