"""P44: the only worker without a vote is dead and replaced. All voters crash, and one's folder is copied to a new
disk. The cluster returns by itself. CONTROL=1 copies nothing."""
# Nightly: a busy machine can miss one of its deadlines.
import os
import shutil

from lab import Cluster, case, demand, until

VOTERS = ["n0", "n1", "n2"]


@case
def _():
    with Cluster(4, replace_after_ms=2000) as c:
        c.sql("CREATE TABLE t (v INT)")
        c.save("t", "p", 1, "v\n1\n")
        assert c.healthy()
        c.kill("n3")
        assert until(lambda: "n3" not in str(c.state()["partitions"]), 60), "it is not replaced"
        for copied in VOTERS:
            c.kill(*VOTERS)
            if not os.environ.get("CONTROL"):
                shutil.copytree(c.data(copied), c.folder / "copy")
                shutil.rmtree(c.data(copied))
                (c.folder / "copy").rename(c.data(copied))
            c.start(*VOTERS)
            for node in VOTERS:
                count = lambda node=node: c.ask("SELECT count(*) FROM t", node, timeout_ms=3000)[1]
                demand(until(lambda: count().get("rows") == [[1]], 30), f"{copied} is a copy, and {node} says {count()}")
