"""P13, P32, D85: if `readmit` is ordered on several replicas whose files are of different ages, they still agree afterwards.

CONTROL=1 orders it on one.
"""
# Nightly: it takes longer than a few seconds.
import os

from _old_shards import counts, erase, fill, keep, put_back
from lab import Cluster, case, demand


@case
def _():
    with Cluster(3, erase_within_ms=3000) as c:
        holders = fill(c)
        for nth, holder in enumerate(holders):
            keep(c, holder)
            assert erase(c, f"id = {nth}")
        c.kill(*c.nodes)
        for holder in holders:
            put_back(c, holder, holder, readmit=holder == holders[0] or not os.environ.get("CONTROL"))
        c.start(*c.nodes)
        assert c.healthy()
        answers = counts(c)
        demand(len(set(answers)) == 1, f"the gateways count {answers}")
        demand(erase(c, "id = 500"), "the next erasure does not end")
