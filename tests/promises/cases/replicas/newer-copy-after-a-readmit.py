"""P13, P32: a replica's folder from after an erasure may be put back once older files have been readmitted, and the replicas still agree.

CONTROL=1 puts no newer folder back.
"""
# Nightly: it takes longer than a few seconds.
import os

from _old_shards import counts, erase, fill, keep, put_back
from lab import Cluster, case, demand


@case
def _():
    with Cluster(3, erase_within_ms=3000) as c:
        holders = fill(c)
        keep(c, "older")
        assert erase(c, "id = 0")
        keep(c, "newer")
        c.kill(*c.nodes)
        for holder in holders:
            put_back(c, holder, "older", readmit=holder == holders[0])
        c.start(*c.nodes)
        assert c.healthy()
        c.kill(holders[2])
        os.environ.get("CONTROL") or put_back(c, holders[2], "newer")
        c.start(holders[2])
        assert c.healthy()
        answers = counts(c)
        demand(len(set(answers)) == 1, f"the gateways count {answers}")
        demand(erase(c, "id = 500"), "the next erasure does not end")
