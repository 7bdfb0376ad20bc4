"""P43, P44: after a power loss that one site does not return from, the others answer nothing, say why, and go on at the operator's word.

Four of the six voters are back, which is a quorum. CONTROL=1 starts one node of that site too, and then nobody waits.
"""
# Nightly: it takes longer than a few seconds.
from lab import Cluster, case, demand, until
from _ledger import CONTROL, count, fill


@case
def _():
    with Cluster(6) as c:
        c.sql("CREATE TABLE t (v INT)")
        fill(c, "t", range(10))
        assert c.healthy()
        c.kill(*c.nodes)
        c.start("n0", "n1", "n3", "n4", *["n5"] * CONTROL)
        if not CONTROL:
            demand(not until(lambda: isinstance(count(c, "t"), int), 20), "two restarted sites answer without the third")
            for told in (str(count(c, "t")), str(c.state("n1")["problems"])):
                demand("waits for n2, n5" in told and "tallyfold cluster accept-loss" in told, f"the wait is not explained: {told}")
            c.insist("POST", "/v1/cluster/accept-loss")
        demand(until(lambda: count(c, "t") == 10, 30), f"a query still gets {count(c, 't')}")
        fill(c, "t", [10])
        c.start("n2", "n5")
        demand(c.healthy(), "the cluster is not healthy after the site's return")
        answer = c.sql("SELECT count(*) FROM t", "n2")
        demand(answer["rows"] == [[11]] and not answer.get("given_up"), f"nothing was lost, but the answer is {answer}")
