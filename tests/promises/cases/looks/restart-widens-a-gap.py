"""P20: removals whose erasure falls due during a restart of all nodes, in which one partition comes last, bar only their own districts.

CONTROL=1 kills no node.
"""
# Nightly: it takes longer than a few seconds.
import time

from _looks import CONTROL, await_erasures, create, csv, expect_counts, far_partition

from lab import Cluster, case


@case
def _():
    with Cluster(9, erase_within_ms=9000) as c:
        assert c.healthy()
        create(c)
        snapshot = [c.save("t", f"p{it}", seq, csv((10 * it + seq, it))) for seq in range(2) for it in range(12)][-1]["snapshot"]
        for district in range(3):
            c.insist("DELETE", f"/v1/tables/t/batches/p{district}/0")
        c.sql("DELETE FROM t WHERE meter IN (30, 40, 50)")
        if not CONTROL:
            _, last = far_partition(c)
            c.kill(*c.nodes)
            c.start(*(node for node in c.nodes if node not in last))
            time.sleep(15)
            c.start(*last)
        assert c.healthy()
        await_erasures(c)
        expect_counts(c, snapshot, dict.fromkeys(range(12), 2), lost=range(6))
