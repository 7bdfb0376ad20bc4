"""B1, X29: all voters' volumes are put back to when the only other node had been replaced. It has seen a batch since, and
is away again. No answer lacks that batch. CONTROL=1 starts it with them."""
# Nightly: it takes longer than a few seconds.
import os
import shutil
import time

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
        c.kill(*VOTERS)
        for node in VOTERS:
            shutil.copytree(c.data(node), c.folder / f"old-{node}")
        c.start(*c.nodes)
        assert c.healthy(60)
        c.save("t", "p", 2, "v\n2\n")
        time.sleep(3)
        c.kill(*c.nodes)
        for node in VOTERS:
            shutil.rmtree(c.data(node))
            (c.folder / f"old-{node}").rename(c.data(node))
            # A volume's snapshot shows no sign of being a copy.
            for sign in c.data(node).rglob("original"):
                sign.unlink()
        c.start(*c.nodes if os.environ.get("CONTROL") else VOTERS)
        answer = until(lambda: c.ask("SELECT count(*) FROM t", timeout_ms=3000)[1].get("rows"), 20)
        demand(answer in (None, [[2]]), f"2 batches were confirmed, and the count is {answer}")
