"""New readings go first and wait two seconds at most (operations.md), also in batches of 10,000 rows while one producer
sends large corrections. Ten seconds are allowed. CONTROL=1 sends no corrections. It needs a release build."""
# Nightly: it takes longer than a few seconds.
import itertools
import os
import threading
import time

from lab import Cluster, case, demand, until


def readings(meters, times):
    return ("meter,ts,wh\n" + "".join(f"{meter},{ts},1\n" for ts in times for meter in range(meters))).encode()


@case
def _():
    with Cluster(1) as c:
        def is_saved(name, body):
            return until(lambda: c.call("PUT", f"/v1/tables/t/batches/{name}", body, content_type="text/csv")[0] == 200, 10)

        def correct():
            for seq, body in enumerate(itertools.cycle([readings(50_000, range(first, first + 8)) for first in (0, 8, 16)])):
                is_saved(f"corrections/{seq}", body)

        c.sql("CREATE TABLE t (meter INT, ts BIGINT, wh INT, PRIMARY KEY (meter, ts))")
        if not os.environ.get("CONTROL"):
            threading.Thread(target=correct, daemon=True).start()
        for seq in range(10):
            demand(is_saved(f"live/{seq}", readings(10_000, [1000 + seq])), f"live batch {seq} was refused for ten seconds")
            time.sleep(2)
