"""P21: a year or a month that CREATE TABLE AS has stored reads as the same text as before."""
from _users import CONTROL, is_taken, works
from lab import Cluster, case, demand

MONTHS = "SELECT extract(year FROM ts) AS y, extract(month FROM ts) AS m, sum(wh) AS wh FROM readings GROUP BY 1, 2"


@case
def _():
    with Cluster(1) as c:
        db = c.pg()
        db.execute("CREATE TABLE readings (ts TIMESTAMPTZ, wh BIGINT); INSERT INTO readings VALUES ('2026-11-05', 2000000000)")
        db.execute("CREATE TABLE prices (period TEXT, cents INT); INSERT INTO prices VALUES ('2026-11', 30)")
        if is_taken(db, f"CREATE {'VIEW' if CONTROL else 'TABLE'} months AS {MONTHS}"):
            found = works(db, "SELECT y || '-' || m, cents FROM months LEFT JOIN prices ON period = y || '-' || m")
            demand(found == [("2026-11", 30)], f"the month and its price are {found}, where PostgreSQL has 2026-11 and 30")
    