"""P28: a segment of format 3 from before an erasure is put back, while the other holders' stores are out of reach.

It has the fingerprint of the segment that replaced it, and 100 erased rows. CONTROL=1 puts nothing back.
"""
# Nightly: a busy machine can miss one of its deadlines.

import shutil

from _ledger import CONTROL, count, try_start
from _upgrade import GOLDEN, stop_on
from lab import Cluster, case, demand, until


@case
def _() -> None:
    with Cluster(3, has_moved=True) as c:
        stop_on(c, *(f"golden-3/trimmed/{node}" for node in c.nodes))
        c.cli("up")
        assert count(c, "t") == 700
        c.kill(*c.nodes)
        if not CONTROL:
            shutil.copy(GOLDEN / "golden-3/trimmed/earlier/0-8.segment", c.data("n0") / "shards/0-0-1")
        for node in ("n1", "n2"):
            shutil.rmtree(c.data(node) / "shards")
        try_start(c, *c.nodes)
        until(lambda: isinstance(count(c, "t", "n1"), int), 40)
        rows = count(c, "t", "n1")
        demand(rows == 700 or not (CONTROL or isinstance(rows, int)), f"700 rows are left, and the count is {rows}")
