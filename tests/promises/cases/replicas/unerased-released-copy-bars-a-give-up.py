"""P32, P44, P49: a replaced holder's copy that has missed an erasure neither brings erased rows back nor bars a give-up.

A worker dies between a batch's copy and its entry, and is replaced. A row of that batch is erased. The holders then lose
their rows, with MANIFESTS=keep not their manifests, and the worker starts again. CONTROL=1 lets it write the entry first.
"""
# Nightly: it takes longer than a few seconds.
import os
import time

from lab import Cluster, case, demand, until
from _replicas import CONTROL, answer, await_seal, files, give_up, remove


@case
def _():
    with Cluster(4, epoch_batches=8, replace_after_ms=4000, erase_within_ms=3000) as c:
        c.sql("CREATE TABLE t (v BIGINT)")
        assert c.healthy()
        c.save("t", "first", 0, "v\n0\n")
        # The second producer gets the partition of n1, n2 and n3. With n2 frozen, its batch is confirmed on the word of n3.
        c.pause("n2")
        saved = c.save("t", "p", 0, "v\n1000\n7\n", "n1")["snapshot"]
        former = "n3"
        assert files(c, former, "*.log")
        time.sleep(3 * CONTROL)
        c.kill(former)
        c.resume("n2")
        assert until(lambda: all(former not in it["replicas"] + it["leaving"] for it in c.state("n1")["partitions"]), 90)
        for seq in range(1, 100):
            c.save("t", f"p{seq}", 0, "v\n0\n", "n1")
        await_seal(c, saved + 1)
        c.sql("DELETE FROM t WHERE v = 7")
        assert until(lambda: c.rows("SELECT * FROM system.erasures")[0][-1] == [former], 60)
        time.sleep(10)
        others = set(c.nodes) - {former}
        c.kill(*others)
        for node in others:
            remove(c, node, "shards", "delta-bases", *[] if os.environ.get("MANIFESTS") else ["manifests"])
        c.start(*c.nodes)
        time.sleep(10)
        batches = give_up(c, "t")
        status, body = answer(c, "SELECT coalesce(sum(v), 0) FROM t", seconds=60)
        print(batches, body, c.state()["problems"])
        demand(status == 200 and int(body["rows"][0][0]) in (0, 1000), f"after the give-up of {batches} of 101 batches, a query gets {status} {body.get('rows')}")
