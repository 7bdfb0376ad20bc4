"""P20: a look back at a retracted batch's district has its rows or is a 410, also if a worker was starting as the erasure began.

An earlier erasure puts the retraction's snapshot into a segment. It is a race, so many tables take part.
CONTROL=1 restarts no worker.
"""
# Nightly: it takes longer than a few seconds.
import os
import time
from concurrent.futures import ThreadPoolExecutor

from _pairs import await_erasures

from lab import Cluster, case, demand

COUNT = "SELECT count(*) FROM t{} WHERE district = 1"


def prepare(c, nth):
    time.sleep(nth / 4)
    c.sql(f"CREATE TABLE t{nth} (district INT) WITH (cluster_by = 'district')")
    c.save(f"t{nth}", "p", 0, "district\n5\n6\n")
    c.sql(f"DELETE FROM t{nth} WHERE district = 5")
    time.sleep(1.5)
    snapshot = [c.save(f"t{nth}", "p", seq, "district\n1\n") for seq in (1, 2)][-1]["snapshot"]
    c.insist("DELETE", f"/v1/tables/t{nth}/batches/p/2")
    c.save(f"t{nth}", "p", 3, "district\n1\n")
    assert c.rows(COUNT.format(nth), as_of=snapshot) == [[2]]
    return snapshot


@case
def _():
    with Cluster(3, erase_within_ms=36_000) as c, ThreadPoolExecutor(32) as pool:
        assert c.healthy()
        began = time.monotonic()
        snapshots = list(pool.map(lambda nth: prepare(c, nth), range(32)))
        time.sleep(max(0, began + 24 - time.monotonic()))
        first = c.state()["partitions"][0]["replicas"][0]
        while time.monotonic() < began + 34:
            if not os.environ.get("CONTROL"):
                c.kill(first)
                c.start(first)
            time.sleep(0.05)
        await_erasures(c)
        found = [c.ask(COUNT.format(nth), as_of=snapshot) for nth, snapshot in enumerate(snapshots)]
        wrong = [answer["rows"] for status, answer in found if status == 200 and answer["rows"] != [[2]]]
        demand(not wrong, f"each snapshot had 2 rows, and looks back count {wrong}")
