"""P32: with all members up, a removal is erased within `erase_within_ms`, also if that is only three seconds and an earlier round is under way."""
# Nightly: a busy machine can miss one of its deadlines.
import time

from _pairs import await_erasures

from lab import Cluster, case, demand


@case
def _():
    with Cluster(6, erase_within_ms=3000) as c:
        c.sql("CREATE TABLE t (meter INT, ts TIMESTAMP, PRIMARY KEY (meter, ts)) WITH (time_column = 'ts')")
        c.save("t", "p", 1, "meter,ts\n" + "".join(f"{meter},2026-01-01\n" for meter in range(100)))
        for meter in range(12):
            time.sleep(0.25)
            c.sql(f"DELETE FROM t WHERE meter = {meter}")
        removed = time.monotonic()
        await_erasures(c)
        demand((took := time.monotonic() - removed) <= 3, f"the last removal was erased after {took:.1f} s")
