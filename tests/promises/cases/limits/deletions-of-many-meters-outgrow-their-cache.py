"""P44, D76: a healthy table stays answerable while forty statements delete a hundred meters each.

sql.md advises to "remove many keys with one statement", and architecture.md says that each "is tried on a tile once".
A statement may take six times the CPU time of the dearest of the first eight. CONTROL=1 deletes one meter with each.
"""
# Nightly: it takes longer than a few seconds.
import os
import pathlib
import time

import numpy as np

from _limits import arrow, save
from lab import Cluster, case, demand

METERS, BATCHES, NOW = 50_000, 120, int(time.time()) // 3600 * 3600
EACH = 1 if os.environ.get("CONTROL") else 100


@case
def _():
    with Cluster(1, memory_bytes=256 << 20) as c:
        def cpu_seconds():
            fields = pathlib.Path(f"/proc/{c.nodes['n0']['pid']}/stat").read_text().rsplit(")", 1)[1].split()
            return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

        c.sql("CREATE TABLE t (meter INT, ts TIMESTAMP, wh INT) WITH (time_column = 'ts')")
        for seq in range(BATCHES):
            times = np.repeat(NOW - 900 * (10 * (BATCHES - seq) - np.arange(10)), METERS)
            save(c, "t", "p", seq, arrow(meter=np.tile(np.arange(METERS, dtype=np.int32), 10), ts=times, wh=np.random.randint(0, 16, len(times), np.int32)))
        time.sleep(10)
        costs = []
        for meters in np.random.default_rng(1).permutation(METERS)[:40 * EACH].reshape(40, EACH):
            before = cpu_seconds()
            status, reply = c.call("POST", "/v1/query", {"sql": f"DELETE FROM t WHERE meter IN ({', '.join(map(str, meters))})", "timeout_ms": 120_000}, timeout=125)
            assert status == 200, reply
            costs.append(round(cpu_seconds() - before, 1))
            demand(costs[-1] <= 6 * max(costs[:8]), f"the deletions took so many seconds of CPU each: {costs}")
        print(costs)
