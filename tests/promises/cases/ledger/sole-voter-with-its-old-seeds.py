"""P2, P43: a node that is put back to when it was alone, with the settings of that time, does not serve alone.

Its seeds name nobody else, so only the later voters can tell it of themselves. CONTROL=1 leaves it its present seeds.
"""
# Nightly: it takes longer than a few seconds.
from lab import Cluster, case, demand, until
from _ledger import CONTROL, copy_of, count, fill, never_fewer, put_back, start_with


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (v INT)")
        fill(c, "t", range(5))
        copy = copy_of(c, "n0")
        c.cli("up", "--nodes", "3")
        assert until(lambda: all(node["voter"] for node in c.state()["nodes"]) and c.healthy(), 60)
        fill(c, "t", range(5, 10))
        assert c.healthy()
        c.kill("n0")
        put_back(c, "n0", copy)
        if CONTROL:
            c.start("n0")
        else:
            start_with(c, "n0", f'--set=seeds=["{c.nodes["n0"]["peer"]}"]')
        never_fewer(c, "t", 10, ["n0", "n1", "n2"], 10, "n0 is back on an older copy, and all three are up")
        demand(until(lambda: count(c, "t") == 10, 30), f"n0 does not catch up, and answers {count(c, 't')}")
        demand(c.healthy(), "the cluster does not become healthy")
