"""P44, P48: a retirement does not leave a cluster without a gateway while the others are dead. A refusal is accepted, and
so is a node that stays. CONTROL=1 leaves the other gateways alive."""
# Nightly: it takes longer than a few seconds.
from _fleet import CONTROL, tool
from lab import Cluster, case, demand, until


@case
def _():
    with Cluster(9, replace_after_ms=3000) as c:
        c.sql("CREATE TABLE t (n INT)")
        c.sql("INSERT INTO t VALUES (1)")
        assert c.healthy()
        for node in [] if CONTROL else ["n1", "n2"]:
            c.kill(node)
            assert c.healthy(150), "the dead node was not replaced"
        tool(c, "cluster retire", "--node", "n0", seconds=20)
        until(lambda: not c.alive("n0"), 30)
        serving = [node for node in ("n0", "n1", "n2") if c.ask("SELECT * FROM t", node)[0] == 200]
        demand(serving, f"no gateway is left; the living nodes are {[node for node in c.nodes if c.alive(node)]}")
