"""D76: a keyed table stays readable while a large correction of another table is worked in.

A list of 3.5 million meters is sent twice, in one batch of 14 MB. Meanwhile another table gets batches of 70,000 new keys, and
is counted after each. One count may take 5 s, or a fifth of the time for which the list itself is unreadable.
CONTROL=1 sends batches of 60,000.
"""
# Nightly: it takes longer than a few seconds.
import os
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from _limits import arrow, save
from lab import Cluster, case, demand

METERS, EACH = 3_500_000, 60_000 if os.environ.get("CONTROL") else 70_000


@case
def _():
    with Cluster(1, memory_bytes=256 << 20) as c, ThreadPoolExecutor(1) as pool:
        def rows(sql):
            return c.insist("POST", "/v1/query", {"sql": sql}, seconds=400)["rows"]

        def export(day):
            save(c, "meters", "export", day, arrow(meter=np.arange(METERS, dtype=np.int32)))
            assert rows("SELECT count(*) FROM meters") == [[METERS]]

        c.sql("CREATE TABLE meters (meter INT PRIMARY KEY)")
        c.sql("CREATE TABLE readings (meter INT, ts TIMESTAMP, PRIMARY KEY (meter, ts)) WITH (time_column = 'ts')")
        export(1)
        began, waits, correcting = time.monotonic(), [], pool.submit(export, 2)
        while not correcting.done():
            nth, asked = np.arange(EACH) + len(waits) * EACH, time.monotonic()
            save(c, "readings", "live", len(waits), arrow(meter=(nth % 1000).astype(np.int32), ts=1_700_000_000 + nth // 1000 * 60), seconds=400)
            assert rows("SELECT count(*) FROM readings") == [[(len(waits) + 1) * EACH]]
            waits.append(time.monotonic() - asked)
            time.sleep(1)
        took = time.monotonic() - began
        correcting.result()
        print(f"the correction took {took:.1f} s, and the slowest of {len(waits)} counts {max(waits):.1f} s")
        demand(max(waits) <= max(5, took / 5), f"a table without corrections was unreadable for {max(waits):.0f} of the {took:.0f} s that another table took")
