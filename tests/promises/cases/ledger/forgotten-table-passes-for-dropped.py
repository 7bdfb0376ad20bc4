"""P1, P43: a worker does not delete the last rows of a table that the ledger has forgotten, as if it had been dropped.

All voters go back to before the table while the worker is away. They give its id to another table, and purge that. The worker
then returns without its `witness`. CONTROL=1 leaves it that file.
"""
# Nightly: it takes longer than a few seconds.
import time

from lab import Cluster, case, demand, until
from _ledger import CONTROL, copy_of, count, fill, put_back, try_start

VOTERS = ("n0", "n1", "n2")


def files_with_rows(c):
    """Those of the forgotten table on n3, whether they are in quarantine or not."""
    return [path for path in c.data("n3").glob("**/shards/1-*/*.log") if path.stat().st_size]


@case
def _():
    with Cluster(4) as c:
        c.sql("CREATE TABLE kept (v INT)")
        assert c.healthy()
        copies = {node: copy_of(c, node) for node in VOTERS}
        c.sql("CREATE TABLE forgotten (v INT) WITH (placement = 'scattered')")
        for producer in range(20):
            fill(c, "forgotten", [1], f"p{producer}")
        assert c.healthy() and files_with_rows(c)

        c.kill(*c.nodes)
        for node in VOTERS:
            put_back(c, node, copies[node])
        c.start(*VOTERS)
        demand(until(lambda: "waits for n3" in str(count(c, "kept")), 30), "the voters do not wait for their only witness")
        c.insist("POST", "/v1/cluster/accept-loss")
        assert until(lambda: count(c, "kept") == 0, 30)
        for _ in range(40):
            c.sql("CREATE TABLE other (v INT)")
            c.sql("DROP TABLE other PURGE")

        if not CONTROL:
            (c.data("n3") / "witness/worker").unlink()
        try_start(c, "n3")
        time.sleep(10)
        demand(files_with_rows(c), "n3 has deleted the only rows of the forgotten table")
        demand("has forgotten" in str(count(c, "kept")), f"the ledger is not told of its loss, and answers {count(c, 'kept')}")

        c.insist("POST", "/v1/cluster/accept-loss")
        assert until(lambda: not c.alive("n3"), 30)
        c.start("n3")
        demand(c.healthy(), "the cluster is not healthy after the loss was accepted")
        demand(files_with_rows(c), "n3 has not kept the forgotten rows in quarantine")
