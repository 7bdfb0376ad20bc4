"""The price in force among 28 months of quarter hours takes little longer than a join by equality."""
# Nightly: it takes longer than a few seconds.
import datetime as dt
import time

from _in_force import QUARTER, START, D, Database, Price, by, newest, readings, same, totals

from lab import Broken, case


def in_force():
    """The price in force among 28 months of quarter hours takes little longer than a join by equality."""
    rows = [r._replace(ts=r.ts + dt.timedelta(seconds=r.meter_id % 4)) for r in readings(2000)]
    prices = [Price("spot", START + n * QUARTER, D(9000 + n * 7919 % 9001).scaleb(-5)) for n in range(-81_500, 200)]
    right = totals(((r.district,), r.kwh * newest(prices, r.ts).price) for r in rows)
    with Database(readings=rows, prices=prices) as db:
        equal = "SELECT district, sum(kwh * price) FROM readings r JOIN prices s ON s.valid_from = time_bucket(interval '15 minutes', r.ts) GROUP BY 1"
        in_force = "SELECT district, sum(kwh * price) FROM readings r, LATERAL (SELECT price FROM prices s WHERE s.valid_from <= r.ts ORDER BY s.valid_from DESC LIMIT 1) s GROUP BY 1"

        def seconds(sql):
            began = time.monotonic()
            same(db.rows(sql, control=equal, cache=False), right)
            return time.monotonic() - began
        plain_s, ours_s = (min(seconds(sql) for _ in range(2)) for sql in (equal, in_force))
        if ours_s > 3 * plain_s + 1:
            raise Broken(f"it took {ours_s:.1f} s, and the join by equality {plain_s:.2f} s")


@case
def _():
    in_force()
