"""D10, D14: three years of small daily batches can be updated within the default timeout, also if a few readings of each are late.

CONTROL=1 has no late readings.
"""
# Nightly: it takes longer than a few seconds.
import random
import time
from concurrent.futures import ThreadPoolExecutor

from _retention import CONTROL, ago

from lab import Cluster, case, demand

DAYS, METERS = 1095, 2000


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE readings (meter INT, ts TIMESTAMP, wh INT, note TEXT) WITH (time_column = 'ts', retention = '10 years')")
        times = [str(ago(days=DAYS + 30 - day)) for day in range(DAYS + 30)]

        def save(day):
            # One reading in fifty is up to a month late.
            delays = [0 if CONTROL or meter % 50 else random.randrange(30) for meter in range(METERS)]
            rows = (f"{meter},{times[day + 30 - delay]},1,read by the concentrator {meter}\n" for meter, delay in enumerate(delays))
            c.save("readings", "feed", day, "meter,ts,wh,note\n" + "".join(rows))

        with ThreadPoolExecutor(8) as pool:
            list(pool.map(save, range(DAYS)))
        for sql in "UPDATE readings SET wh = wh + 1", "ALTER TABLE readings ADD factor INT DEFAULT 1":
            began = time.monotonic()
            status, answer = c.ask(sql)
            print(f"{time.monotonic() - began:.1f} s: {sql}")
            demand(status == 200, f"{sql}: {status} {answer}")
