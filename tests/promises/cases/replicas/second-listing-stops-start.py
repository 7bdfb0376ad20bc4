"""P43, P45: a node starts although the folder of a shard, which it could list once, fails the next time.

CONTROL=1 lets every listing succeed.
"""
from lab import Cluster, case, demand
from _replicas import CONTROL, files, unlistable


@case
def _():
    with Cluster(3) as c:
        c.sql("CREATE TABLE t (v INT)")
        c.save("t", "p", 0, "v\n1\n")
        assert c.healthy()
        for nth in range(2, 6):
            c.kill("n2")
            try:
                c.start("n2", env={} if CONTROL else unlistable(c, files(c, "n2", "*.log")[0].parent, only=nth))
            except RuntimeError:
                pass
            demand(c.alive("n2"), f"the node exits with {c.log('n2').splitlines()[-1][:200]!r}")
            demand(c.healthy(90), f"the cluster stays unhealthy: {c.state()['problems']}")
