"""P44, P46: voters that wait for absent members say so, and go on with everything once an operator tells them to.

All five nodes are killed, and the two that do not vote stay away.
"""
# Nightly: it takes longer than a few seconds.
from lab import Cluster, case, demand, until
from _ledger import count, fill, try_start


@case
def _():
    with Cluster(5) as c:
        c.sql("CREATE TABLE t (v INT) WITH (placement = 'scattered')")
        fill(c, "t", range(10))
        assert c.healthy()
        c.kill(*c.nodes)
        try_start(c, "n0", "n1", "n2")
        demand(until(lambda: "waits for n3, n4" in str(count(c, "t")), 40), f"a query gets {count(c, 't')}")
        demand(until(lambda: "waits for n3, n4" in str(c.state("n1")["problems"]), 20), f"the status has {c.state('n1')['problems']}")
        c.insist("POST", "/v1/cluster/accept-loss")
        demand(until(lambda: count(c, "t") == 10, 30), f"after accept-loss a query gets {count(c, 't')}")
        c.start("n3", "n4")
        demand(c.healthy() and count(c, "t") == 10, f"with n3 and n4 back a query gets {count(c, 't')}")
