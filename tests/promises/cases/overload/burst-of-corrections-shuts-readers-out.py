"""P44, D92: a keyed table takes corrections no faster than it works them in, so it answers soon after they have ended.

Four producers send 24 million readings, and then correct each once. Each stops at its first refusal.
CONTROL=1 sends new readings in place of the corrections.
"""
# Nightly: it takes longer than a few seconds.
import time

import numpy as np

from lab import Cluster, case, demand, until
from _overload import CONTROL, arrow, side_by_side

PRODUCERS, BATCHES, ROWS, METERS, RECOVERY_S = 4, 60, 400_000, 2000, 30


@case
def _():
    with Cluster(3) as c:
        c.sql("CREATE TABLE billed (meter BIGINT, ts TIMESTAMP, kwh BIGINT, PRIMARY KEY (meter, ts)) WITH (time_column = 'ts')")
        assert c.healthy()

        def body(seq, version):
            nth = np.arange(ROWS) + (seq + BATCHES * version * CONTROL) * ROWS
            return arrow(meter=nth % METERS, ts=np.datetime64("2026-01-01", "us") + nth // METERS * np.timedelta64(15, "m"), kwh=nth % 100 + version)

        for version in range(2):
            bodies, saved = [body(seq, version) for seq in range(BATCHES)], []

            def send(producer):
                for seq in range(producer, BATCHES, PRODUCERS):
                    path = f"/v1/tables/billed/batches/p{producer}-{version}/{seq}"
                    if c.call("PUT", path, bodies[seq], content_type="application/vnd.apache.arrow.stream")[0] != 200:
                        break
                    saved.append(seq)

            began = time.monotonic()
            side_by_side(PRODUCERS, send)
            load = f"{len(saved)} batches in {time.monotonic() - began:.1f} s"
            print(load)
            serves = until(lambda: c.ask("SELECT count(*) FROM billed WHERE meter = 5", timeout_ms=5000)[0] == 200, RECOVERY_S)
            demand(serves, f"after {load}, queries fail for over {RECOVERY_S} s")
