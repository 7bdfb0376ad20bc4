"""Batches of every size get their turn beside a stream of large corrections (operations.md), here those of 100,000 new rows.

Each producer heeds a 429. The corrector comes back at once, and the collector after a second. Thirty seconds are allowed.
CONTROL=1 sends no corrections.
"""
# Nightly: it takes longer than a few seconds.
import time

import numpy as np

from lab import Cluster, case, demand
from _overload import CONTROL, arrow, side_by_side

SECONDS = 60


@case
def _():
    with Cluster(3) as c:
        c.sql("CREATE TABLE t (meter BIGINT, ts BIGINT, wh BIGINT, PRIMARY KEY (meter, ts))")
        end, waits = time.monotonic() + SECONDS, []

        def send(producer):
            nth = np.arange(400_000 if producer else 100_000)
            for seq in range(1000):
                first, began = (seq % 3 * 8 if producer else 1000 + 2 * seq), time.monotonic()
                path, body = f"/v1/tables/t/batches/p{producer}/{seq}", arrow(meter=nth % 50_000, ts=first + nth // 50_000, wh=nth % 7 + seq)
                while time.monotonic() < end and c.call("PUT", path, body, content_type="application/vnd.apache.arrow.stream")[0] != 200:
                    time.sleep(0 if producer else 1)
                waits.extend([] if producer else [time.monotonic() - began])
                if time.monotonic() >= end:
                    return
                time.sleep(0 if producer else 2)

        side_by_side(1 if CONTROL else 2, send)
        print(f"{len(waits)} batches of new rows waited up to {max(waits):.1f} s")
        demand(max(waits) < 30, f"a batch of new rows was refused for {max(waits):.0f} s")
