"""P44: the only worker without a vote dies, and its partitions go to others. After a later crash of all voters, the
cluster returns by itself. CONTROL=1 starts that worker too."""
# Nightly: a busy machine can miss one of its deadlines.
import os

from lab import Cluster, case, demand, until


@case
def _():
    with Cluster(4, replace_after_ms=2000) as c:
        c.sql("CREATE TABLE t (v INT)")
        c.save("t", "p", 1, "v\n1\n")
        assert c.healthy()
        c.kill("n3")
        assert until(lambda: "n3" not in str(c.state()["partitions"]), 60), "it is not replaced"
        c.kill("n0", "n1", "n2")
        c.start(*list(c.nodes)[:4 if os.environ.get("CONTROL") else 3])
        answer = until(lambda: c.ask("SELECT count(*) FROM t", timeout_ms=3000)[1].get("rows"), 30)
        demand(answer == [[1]], f"it says {c.ask('SELECT count(*) FROM t', timeout_ms=3000)}")
