"""P44: a cluster is soon healthy again after many manifests of one shard are damaged alike on each replica.

Every second one is damaged. CONTROL=1 damages as many in a row.
"""
# Nightly: it takes longer than a few seconds.
from lab import Cluster, case, demand, until
from _ledger import CONTROL, await_seal, fill, flip, listing, manifests


@case
def _():
    with Cluster(3, epoch_batches=2) as c:
        c.sql("CREATE TABLE t (v INT)")
        await_seal(c, fill(c, "t", range(200))[190]["snapshot"])
        c.kill(*c.nodes)
        for node in c.nodes:
            paths = sorted(manifests(c, node), key=lambda path: int(path.name))
            for path in paths[:40] if CONTROL else paths[:80:2]:
                flip(path, path.stat().st_size // 2)
        c.start(*c.nodes)
        is_whole = until(lambda: c.healthy(1) and len(listing(c, "t") or []) == 200, 60)
        demand(is_whole, "after 60 s the cluster is not healthy, or the table cannot be listed")
