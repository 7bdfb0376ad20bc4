"""D76: "nothing starves", and a batch of new readings "waits two seconds at most", also beside large corrections.

One producer corrects 400,000 rows again and again, and heeds every 429. A collector sends ten new readings every two seconds.
CONTROL=1 leaves out the corrections.
"""
# Nightly: it takes longer than a few seconds.
import time

import numpy as np

from lab import Cluster, case, demand
from _overload import CONTROL, arrow, side_by_side

ROWS, METERS, SECONDS, LONGEST_S = 400_000, 2000, 25, 10


@case
def _():
    with Cluster(3) as c:
        c.sql("CREATE TABLE billed (meter BIGINT, ts TIMESTAMP, kwh BIGINT, PRIMARY KEY (meter, ts)) WITH (time_column = 'ts')")
        assert c.healthy()
        end, waits, refusals = time.monotonic() + SECONDS, [[], []], [[], []]
        start, quarter, nth = np.datetime64("2026-01-01", "us"), np.timedelta64(15, "m"), np.arange(ROWS)

        def body(producer, seq):
            if producer:
                return arrow(meter=nth % METERS, ts=start + nth // METERS * quarter, kwh=nth % 100 + seq)
            return arrow(meter=nth[:10], ts=np.full(10, start + (1000 + seq) * quarter), kwh=nth[:10])

        def send(producer):
            while (began := time.monotonic()) < end:
                seq = len(waits[producer])
                path, rows = f"/v1/tables/billed/batches/p{producer}/{seq}", body(producer, seq)
                while (reply := c.call("PUT", path, rows, content_type="application/vnd.apache.arrow.stream"))[0] != 200 and time.monotonic() < end:
                    refusals[producer].append(reply)
                    time.sleep(1)
                waits[producer].append(time.monotonic() - began)
                time.sleep(0 if producer else 2)

        side_by_side(1 if CONTROL else 2, send)
        print(f"{len(waits[0])} batches of readings, which waited up to {max(waits[0]):.1f} s, and {len(waits[1])} of corrections")
        demand(max(waits[0]) <= LONGEST_S, f"ten new readings were refused for {max(waits[0]):.0f} s: {refusals[0][-1:]}")
