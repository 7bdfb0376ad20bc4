"""What is demanded of each version that this release has dropped."""
import os

from _releases import CONTROL, EARLIER, THIS, try_start, use
from lab import Cluster, demand, until

LAST = os.path.realpath(os.environ.get("BETWEEN") or EARLIER)


def is_refused_beside(version):
    use(EARLIER)
    with Cluster(3) as c:
        def restart(binary, *nodes):
            c.kill(*nodes)
            use(binary)
            try_start(c, *nodes)

        def active():
            return c.insist("GET", "/v1/cluster")["version"]["active"]

        c.sql("CREATE TABLE t (n INT)")
        for seq, node in enumerate(c.nodes):
            restart(LAST, node)
            assert c.healthy()
            c.save("t", "p", seq, "n\n1\n")
        if not CONTROL:
            restart(THIS, "n2")
            demand(until(lambda: "stop all nodes and upgrade them together" in c.log("n2"), 30), "it does not say why it waits")
            c.save("t", "p", 3, "n\n1\n")
            demand(c.call("GET", "/readyz", node="n2")[0] != 200, f"it serves beside version {version}")
            restart(LAST, "n2")
            demand(c.healthy() and active() == version, "the node cannot go back")
        c.save("t", "p", 3, "n\n1\n")
        restart(THIS, *c.nodes)
        demand(c.healthy(), "the cluster does not come back")
        demand(active() > 12, f"it is at version {active()}")
        rows = {node: c.rows("SELECT sum(n) FROM t", node) for node in c.nodes}
        demand(all(it == [[4]] for it in rows.values()), f"of 4 rows the gateways count {rows}")
        demand(c.insist("POST", "/v1/cluster/finalize")["version"] == active(), "it cannot be finalized")
