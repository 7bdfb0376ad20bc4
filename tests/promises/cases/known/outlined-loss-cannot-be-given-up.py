"""P44, P49: beyond `detailed_batches`, an epoch loses its manifest and only some of its batches. Those can be given up,
and the others are served. CONTROL=1 leaves the epoch detailed."""
# Nightly: it takes longer than a few seconds.
import shutil
import time

from lab import Cluster, case, demand
from _known import CONTROL, await_seal, destroy, give_up, listing, rows


@case
def _():
    with Cluster(3, epoch_batches=8, **{} if CONTROL else {"detailed_batches": 8}) as c:
        c.sql("CREATE TABLE t (v BIGINT)")
        assert c.healthy()
        for seq in range(3):
            c.save("t", "p", seq, "v\n" + f"{seq}\n" * 50_000)
        time.sleep(3)
        c.pause("n2")
        shutil.copytree(c.data("n2") / "shards", c.folder / "copy")
        c.resume("n2")
        later = [c.save("t", "p", seq, "v\n100\n") for seq in range(3, 40)]
        await_seal(c, later[24]["snapshot"])
        destroy(c, list(c.nodes), "shards", "manifests", "delta-bases")
        c.kill("n2")
        shutil.rmtree(c.data("n2") / "shards", ignore_errors=True)
        shutil.copytree(c.folder / "copy", c.data("n2") / "shards")
        c.start("n2")
        time.sleep(5)
        batches = give_up(c, "t")
        demand(batches == 37, f"{batches} of the 37 lost batches were given up: {c.call('GET', '/v1/tables/t/lost')}")
        demand(c.healthy(), "the cluster does not become healthy")
        demand(rows(c, "SELECT count(*), sum(v) FROM t") == [[150_000, "150000"]], "the other three do not count")
        demand(len(rows(c, "SELECT v FROM t")) == 150_000 and len(listing(c, "t")) == 3, "they cannot be read")
