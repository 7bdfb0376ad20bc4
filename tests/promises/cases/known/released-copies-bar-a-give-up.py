"""P44, P49: beyond `detailed_batches`, an epoch loses its manifest, and only a replaced holder has some of its batches.
The rest can be given up, and those come back. CONTROL=1 leaves the epoch detailed."""
# Nightly: it takes longer than a few seconds.
import time

from lab import Cluster, case, demand, until
from _known import CONTROL, await_seal, destroy, give_up, rows


@case
def _():
    with Cluster(6, epoch_batches=8, replace_after_ms=3000, **{} if CONTROL else {"detailed_batches": 8}) as c:
        c.sql("CREATE TABLE t (v BIGINT)")
        assert c.healthy()
        for seq in range(3):
            c.save("t", "p", seq, "v\n" + "".join(f"{n * n % 99_991}\n" for n in range(50_000)))
        time.sleep(15)
        former = next(node for node in ("n3", "n4", "n5") if any(c.data(node).glob("shards/*/*.segment")))
        c.kill(former)
        assert until(lambda: former not in str(c.state()["partitions"]), 60), "it is not replaced"
        later = [c.save("t", "p", seq, "v\n100\n") for seq in range(3, 40)]
        await_seal(c, later[24]["snapshot"])
        destroy(c, [node for node in c.nodes if node != former], "shards", "manifests", "delta-bases")
        c.start(former)
        time.sleep(5)
        batches = give_up(c, "t")
        demand(batches == 37, f"{batches} of the 37 lost batches were given up: {c.call('GET', '/v1/tables/t/lost')}")
        demand(c.healthy(), "the cluster does not become healthy")
        demand(rows(c, "SELECT count(v) FROM t") == [[150_000]], "the other three do not count")
