"""`time_bucket_gapfill`, `locf` and `interpolate` give what a loop over the buckets gives, also after corrections and for NULL keys."""
import datetime as dt
import math
import random
import zoneinfo

import psycopg
from lab import Cluster, case, demand

START, HOUR, ZURICH = dt.datetime(2026, 3, 27, tzinfo=dt.UTC), dt.timedelta(hours=1), zoneinfo.ZoneInfo("Europe/Zurich")
RANGE = f"ts >= '{START}' AND ts < '{START + 96 * HOUR}'"


def filled(readings):
    for label in {label for label, _ in readings}:
        known = {hour: kwh for (own, hour), kwh in readings.items() if own == label}
        for hour in range(96):
            before, after = max((it for it in known if it <= hour), default=None), min((it for it in known if it >= hour), default=None)
            low, high = known.get(before), known.get(after)
            line = low if before == after else None if None in (low, high) else low + (high - low) * (hour - before) / (after - before)
            yield (label, START + hour * HOUR), (known.get(hour), low, line)


@case
def _():
    chance = random.Random(1)
    readings = {(label, hour): chance.choice([None, *range(20)]) for label in ("a", "b", None) for hour in chance.sample(range(3, 90), 25)}
    with Cluster(3) as c:
        db = c.pg()
        db.execute("CREATE TABLE t (meter INT, label TEXT, ts TIMESTAMPTZ, kwh INT, PRIMARY KEY (meter, ts)) WITH (time_column = 'ts')")
        db.cursor().executemany("INSERT INTO t VALUES (%s, %s, %s, %s)", [(ord(label or "z"), label, START + hour * HOUR, kwh) for (label, hour), kwh in readings.items()])
        db.execute(f"""CREATE VIEW v AS SELECT t.label, time_bucket_gapfill('1 hour', ts) AS hour, sum(kwh), locf(sum(kwh)), interpolate(sum(kwh))
            FROM t WHERE {RANGE} GROUP BY label, hour ORDER BY label, 2""")
        for _ in range(2):
            given, right = db.execute("SELECT * FROM v").fetchall(), dict(filled(readings))
            demand(len(given) == len(right) == len({row[:2] for row in given}), f"{len(given)} rows for {len(right)}")
            for label, hour, *values in given:
                demand(all(a == b or None not in (a, b) and math.isclose(a, b, abs_tol=1e-9) for a, b in zip(values, right[label, hour])), f"{label} {hour}: {values}, not {right[label, hour]}")
            db.execute("UPDATE t SET kwh = kwh * 2 WHERE label = 'a'")
            readings = {(label, hour): kwh and kwh * (1 + (label == "a")) for (label, hour), kwh in readings.items()}

        # The 29th has 23 hours. No row is needed for a query without other keys.
        days = db.execute("SELECT time_bucket_gapfill('1 day', ts, 'Europe/Zurich', %s, %s) AS day, coalesce(max(kwh), -1) FROM t WHERE kwh < 0 GROUP BY 1 ORDER BY day",
                          [START + 21.5 * HOUR, START + 94.5 * HOUR]).fetchall()
        demand(days == [(dt.datetime(2026, 3, day, tzinfo=ZURICH), -1) for day in range(27, 32)], f"the days are {days}")
        # HAVING judges the filled rows.
        for having, counts in [("", [(1, None), (2, None), (3, 75), (4, None), (5, None)]), ("HAVING count(*) > 1", [(3, 75)]),
                               ("HAVING count(*) IS NULL", [(1, None), (2, None), (4, None), (5, None)]), ("HAVING count(*) > 75", [])]:
            months = db.execute(f"SELECT time_bucket_gapfill('1 month', ts), count(*) FROM t WHERE ts BETWEEN '2026-01-31' AND '2026-05-01' GROUP BY 1 {having} ORDER BY 1").fetchall()
            demand([(month.month, count) for month, count in months] == counts, f"{having}: the months are {months}")

        # Groups outside the range are kept, and carry their values into it.
        db.execute("CREATE TABLE u (ts TIMESTAMPTZ, n INT)")
        db.cursor().executemany("INSERT INTO u VALUES (%s, %s)", [*((START + hour * HOUR, hour) for hour in (0, 1, 8, 9)), (None, 7)])
        given = db.execute("SELECT time_bucket_gapfill('1 hour', ts, %s, %s) AS hour, locf(sum(n)), interpolate(sum(n)) FROM u GROUP BY 1 ORDER BY 1", [START + 3 * HOUR, START + 5 * HOUR]).fetchall()
        demand(given == [*((START + hour * HOUR, last, hour) for hour, last in [(0, 0), (1, 1), (3, 1), (4, 1), (8, 8), (9, 9)]), (None, 7, 7)], f"around the range: {given}")

        bucket = "time_bucket_gapfill('1 hour', ts)"
        for sql, cause in [(f"SELECT {bucket} FROM t GROUP BY 1", "start and a finish"), (f"SELECT {bucket} FROM t WHERE {RANGE}", "groups by"),
                           ("SELECT locf(sum(kwh)) FROM t", "groups by"), (f"SELECT {bucket}, locf(sum(kwh), 0) FROM t WHERE {RANGE} GROUP BY 1", "only a value"),
                           (f"SELECT {bucket}, kwh FROM t WHERE {RANGE} GROUP BY 1", "kwh"),
                           (f"SELECT time_bucket_gapfill('1 microsecond', ts) FROM t WHERE {RANGE} GROUP BY 1", ""),
                           (f"CREATE MATERIALIZED VIEW m AS SELECT {bucket}, count(*) FROM t WHERE {RANGE} GROUP BY 1", "")]:
            try:
                db.execute(sql)
                demand(False, f"{sql} was answered")
            except psycopg.Error as error:
                demand(cause in str(error) and error.sqlstate != "XX000", f"{sql}: {error}")
