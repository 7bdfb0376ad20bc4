"""P2, P43: a node whose seeds name only itself does not serve alone from a disk of before the cluster grew.

The later voters are paused while it starts, so nobody can tell it of them. CONTROL=1 gives it the usual seeds.
"""
# Nightly: a busy machine can miss one of its deadlines.
from lab import Cluster, case, until
from _ledger import CONTROL, copy_of, count, fill, never_fewer, put_back, try_start


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (v INT)")
        fill(c, "t", range(5))
        copy = copy_of(c, "n0")
        try:
            c.cli("up", "--nodes", "3", *[] if CONTROL else [f'--set=seeds=["{c.nodes["n0"]["peer"]}"]'])
        except RuntimeError as failure:
            if not CONTROL and "`seeds`" in str(failure) + c.log("n1") + c.log("n2") and count(c, "t") == 5:
                return  # It refuses to grow until the seeds of n0 name the others, and says so.
            raise
        assert until(lambda: all(node["voter"] for node in c.state()["nodes"]) and c.healthy(), 60)
        fill(c, "t", range(5, 10))
        c.kill("n0")
        put_back(c, "n0", copy)
        c.pause("n1", "n2")
        try_start(c, "n0")
        never_fewer(c, "t", 10, ["n0"], 8, "n0 is back on an older copy, and the later voters are silent")
