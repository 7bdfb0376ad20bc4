"""A keyed table whose resolver is idle takes batches (operations.md), also from producers that put a refused batch aside.

After a large `UPDATE`, sixteen producers send batches of 400,000 rows, and go on to their next a second after a 429. Only the first eight have the
same keys. Some batch must be saved in any 30 seconds in which queries are answered at once.
CONTROL=1 has them send the refused batch again.
"""
# Nightly: it takes longer than a few seconds.
import itertools
import time

import numpy as np

from lab import Cluster, case, demand
from _overload import CONTROL, arrow, side_by_side

PRODUCERS, SECONDS = 16, 85


@case
def _():
    with Cluster(3, memory_bytes=4 << 30) as c:
        c.sql("CREATE TABLE t (meter INT, ts DATE, wh INT, PRIMARY KEY (meter, ts)) WITH (time_column = 'ts')")
        db = c.pg(options="-c statement_timeout=0")
        db.execute("INSERT INTO t SELECT g % 1000, DATE '1900-01-01' + (g / 1000)::int, 1 FROM generate_series(1, 4000000) g")
        db.execute("UPDATE t SET wh = 2")
        days = itertools.count(0, 400)
        began, saved, refused, slow = time.monotonic(), [0], [], [0]

        def now():
            return time.monotonic() - began

        def work(producer):
            nth, seq, body = np.arange(400_000, dtype=np.int32), 0, None
            time.sleep(producer * 0.4)
            while now() < SECONDS:
                if producer == PRODUCERS:
                    slow.extend([now()] * (c.ask("SELECT count(*) FROM t", timeout_ms=3000)[0] != 200))
                    time.sleep(1)
                    continue
                body = body or arrow(meter=nth % 1000, ts=(max(next(days), 2800) + nth // 1000).astype("datetime64[D]"), wh=nth % 7 + producer)
                status, reply = c.call("PUT", f"/v1/tables/t/batches/p{producer}/{seq}", body, f"n{producer % 3}", content_type="application/vnd.apache.arrow.stream")
                saved.append(now()) if status == 200 else refused.append((status, reply))
                if status == 200 or not CONTROL:
                    seq, body = seq + 1, None
                time.sleep(5 if status == 200 else 1)

        side_by_side(PRODUCERS + 1, work)
        events = sorted([it for it in saved + slow if it < SECONDS] + [SECONDS])
        idle = max(np.diff(events))
        print(f"saved at {[round(it) for it in saved[-10:]]} s, queries waited at {[round(it) for it in slow[-5:]]} s, and {len(refused)} refused: {refused[-1:]}")
        demand(idle < 30, f"for {idle:.0f} s every batch was refused, while nothing was left to resolve")
