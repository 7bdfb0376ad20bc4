"""D10, D14: eight years of daily batches, 50 MB in all, can be updated and given a column.

CONTROL=1 gives the table no retention.
"""
# Nightly: it takes longer than a few seconds.
from concurrent.futures import ThreadPoolExecutor

from _retention import CONTROL, ago

from lab import Cluster, case, demand

DAYS, METERS = 3000, 60


@case
def _():
    with Cluster(1) as c:
        retention = "forever" if CONTROL else "10 years"
        c.sql(f"CREATE TABLE readings (meter INT, ts TIMESTAMP, wh INT, note TEXT) WITH (time_column = 'ts', retention = '{retention}')")

        def save(day):
            ts, note = ago(days=DAYS - day), "read by the concentrator " * 10
            c.save("readings", "feed", day, "meter,ts,wh,note\n" + "".join(f"{meter},{ts},1,{note}{meter}\n" for meter in range(METERS)))

        with ThreadPoolExecutor(8) as pool:
            list(pool.map(save, range(DAYS)))
        for sql in "UPDATE readings SET wh = wh + 1", "ALTER TABLE readings ADD factor INT DEFAULT 1":
            status, answer = c.call("POST", "/v1/query", {"sql": sql, "timeout_ms": 120_000}, timeout=125)
            demand(status == 200, f"{sql}: {status} {answer}")
