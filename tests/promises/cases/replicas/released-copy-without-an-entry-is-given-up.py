"""P49: a batch is not given up while a replaced holder has its copy, even without its entry.

A worker dies just after it has saved a batch, and is replaced. The holders then lose their rows and manifests, and it starts again.
CONTROL=1 lets it write the entry first.
"""
# Nightly: it takes longer than a few seconds.
import time

from lab import Cluster, case, demand, until
from _replicas import CONTROL, answer, await_seal, files, give_up, remove


@case
def _():
    with Cluster(4, epoch_batches=8, replace_after_ms=4000) as c:
        c.sql("CREATE TABLE t (v BIGINT)")
        assert c.healthy()
        c.save("t", "first", 0, "v\n0\n")
        # The second producer gets the partition of n1, n2 and n3. With n2 frozen, its batch is confirmed on the word of n3.
        c.pause("n2")
        saved = c.save("t", "p", 0, "v\n1000\n", "n1")["snapshot"]
        former = "n3"
        assert files(c, former, "*.log")
        time.sleep(3 * CONTROL)
        c.kill(former)
        c.resume("n2")
        assert until(lambda: all(former not in it["replicas"] + it["leaving"] for it in c.state("n1")["partitions"]), 90)
        for seq in range(1, 100):
            c.save("t", f"p{seq}", 0, "v\n0\n", "n1")
        await_seal(c, saved + 1)
        others = set(c.nodes) - {former}
        c.kill(*others)
        for node in others:
            remove(c, node, "shards", "manifests", "delta-bases")
        c.start(*c.nodes)
        time.sleep(10)
        batches = give_up(c, "t")
        status, body = answer(c, "SELECT sum(v) FROM t", seconds=90)
        demand(status == 200 and body["rows"] == [["1000"]], f"after the give-up of {batches} of 101 batches, a query gets {status} {body.get('rows')}")
