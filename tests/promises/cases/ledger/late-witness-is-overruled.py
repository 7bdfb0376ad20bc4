"""P1, P25, P43: a ledger that has forgotten confirmed batches must not answer without them, even while their witnesses are away.

Two voters are put back from older copies and the third had lagged. The two other nodes, which saw the later batches, are
paused. To refuse is fine. CONTROL=1 leaves them running.
"""
# Nightly: it takes longer than a few seconds.
from lab import Cluster, case
from _ledger import CONTROL, copy_of, fill, never_fewer, put_back, try_start


@case
def _():
    with Cluster(5) as c:
        c.sql("CREATE TABLE t (v INT) WITH (placement = 'scattered')")
        fill(c, "t", range(5))
        assert c.healthy()
        copies = {node: copy_of(c, node) for node in ("n0", "n1")}
        c.kill("n2")
        fill(c, "t", range(5, 20))
        c.pause(*() if CONTROL else ("n3", "n4"))
        c.kill(*copies)
        for node in copies:
            put_back(c, node, copies[node])
        try_start(c, "n0", "n1", "n2")
        never_fewer(c, "t", 20, ["n0"], 60, "n0 and n1 are back on older copies, and n3 and n4 are paused")
