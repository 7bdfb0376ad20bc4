"""P40: older rows have a new type's values by the time zone of its ALTER TABLE, whoever reads them. CONTROL=1 alters in UTC."""
import os

from lab import Cluster, case, demand

ZONE, DAY = ("UTC", "2026-01-01") if os.environ.get("CONTROL") else ("Asia/Tokyo", "2026-01-02")


@case
def _():
    with Cluster(1) as c, c.pg() as session:
        c.sql("CREATE TABLE t AS SELECT TIMESTAMPTZ '2026-01-01 20:00Z' AS day")
        session.execute(f"SET TIME ZONE '{ZONE}'")
        session.execute("ALTER TABLE t ALTER day TYPE DATE")
        c.sql("CREATE MATERIALIZED VIEW days AS SELECT day, count(*) FROM t GROUP BY day")
        session.execute("SET TIME ZONE 'America/Los_Angeles'")
        days = [session.execute("SELECT day::text FROM t").fetchone()[0], c.rows("SELECT * FROM t")[0][0], c.rows("SELECT * FROM days")[0][0]]
        demand(days == [DAY] * 3, f"a row that was given {DAY} is read as {days}")
