"""P21: gaps between dates and wall-clock times are filled by the session's clock, so each day comes once."""
from lab import Cluster, case, demand

DAYS = [(f"2026-03-{26 + nth}", 1 + nth) for nth in range(5)]


@case
def _():
    with Cluster(1) as c:
        db = c.pg()
        db.execute("CREATE TABLE t (day DATE, ts TIMESTAMPTZ, n INT)")
        db.execute("INSERT INTO t VALUES ('2026-03-26', '2026-03-26 12:00', 1), ('2026-03-30', '2026-03-30 12:00', 5)")
        db.execute("CREATE VIEW of_dates AS SELECT time_bucket_gapfill('1 day', day, '2026-03-26', '2026-03-31'), sum(n) FROM t GROUP BY 1")
        for zone in ("Europe/Berlin", "America/New_York", "UTC"):
            db.execute(f"SET TIME ZONE '{zone}'")
            for time in ("day", "ts::timestamp", "ts AT TIME ZONE 'Asia/Tokyo'"):
                sql = f"SELECT time_bucket_gapfill('1 day', {time}, '2026-03-26', '2026-03-31'), %s FROM t GROUP BY 1 ORDER BY 1"
                given = [(f"{day:%F %T}", n) for day, n in db.execute(sql % "locf(sum(n))")]
                demand(given == [(f"{day} 00:00:00", n if n == 5 else 1) for day, n in DAYS], f"{time} in {zone}: {given}")
                line = [round(n) for _, n in db.execute(sql % "interpolate(sum(n))")]
                demand(line == [n for _, n in DAYS], f"the line of {time} in {zone}: {line}")
            given = [(str(day), n) for day, n in db.execute("SELECT * FROM of_dates ORDER BY 1")]
            demand(given == [(day, n if n in (1, 5) else None) for day, n in DAYS], f"a view of dates in {zone}: {given}")
            days = "time_bucket_gapfill('1 day', ts, '2026-03-26 00:00Z', '2026-03-31 00:00Z')"
            db.execute(f"CREATE OR REPLACE VIEW v AS SELECT {days} AS day, sum(n) AS n FROM t GROUP BY 1")
            given = db.execute("SELECT count(*), count(n), max(extract(epoch FROM day) % 86400) FROM v").fetchall()
            demand(given == [(5, 2, 0)], f"a view of instants in {zone}: {given}")
