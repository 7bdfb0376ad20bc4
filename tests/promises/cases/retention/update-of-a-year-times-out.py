"""D10, D14: a year of daily batches can be updated within the default timeout, also if the table has a retention."""
# Nightly: it takes longer than a few seconds.
import time
from concurrent.futures import ThreadPoolExecutor

from _retention import CONTROL, ago

from lab import Cluster, case, demand

DAYS, METERS = 365, 16000


@case
def _():
    with Cluster(1) as c:
        retention = "forever" if CONTROL else "10 years"
        c.sql(f"CREATE TABLE readings (meter INT, ts TIMESTAMP, wh INT, note TEXT) WITH (time_column = 'ts', retention = '{retention}')")

        def save(day):
            ts = ago(days=DAYS - day)
            c.save("readings", "feed", day, "meter,ts,wh,note\n" + "".join(f"{meter},{ts},1,read by the concentrator {meter}\n" for meter in range(METERS)))

        with ThreadPoolExecutor(4) as pool:
            list(pool.map(save, range(DAYS)))
        for sql in "ALTER TABLE readings ADD factor INT DEFAULT 1", "UPDATE readings SET wh = wh + 1":
            began = time.monotonic()
            status, answer = c.ask(sql)
            print(f"{time.monotonic() - began:.1f} s: {sql}")
            demand(status == 200, f"{sql}: {status} {answer}")
