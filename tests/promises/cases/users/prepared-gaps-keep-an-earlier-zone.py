"""P21: a prepared statement fills the gaps of the same dates, whatever zone the session has taken since."""
from lab import Cluster, case, demand

SQL = "SELECT time_bucket_gapfill('1 day', day, '2026-03-04', '2026-03-07'), sum(n) FROM t GROUP BY 1 ORDER BY 1"


@case
def _():
    with Cluster(1) as c:
        db = c.pg()
        db.execute("CREATE TABLE t (day DATE, n INT)")
        db.execute("INSERT INTO t VALUES ('2026-03-04', 1), ('2026-03-06', 3)")
        for zone in ("UTC", "Europe/Berlin", "America/New_York"):
            db.execute(f"SET TIME ZONE '{zone}'")
            given = [(str(day)[:10], n) for day, n in db.execute(SQL, prepare=True)]
            demand(given == [("2026-03-04", 1), ("2026-03-05", None), ("2026-03-06", 3)], f"in {zone}: {given}")
