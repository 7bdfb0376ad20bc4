"""P1, P44, D89: a worker that was replaced gives back the copies that it has, and what it lacks can be given up.

It dies in the middle of an epoch. The present holders later lose the shard with its manifests. CONTROL=1 leaves them the manifests.
"""
# Nightly: it takes longer than a few seconds.
import time

from lab import Cluster, case, demand, until
from _replicas import CONTROL, answer, await_seal, give_up, listing


@case
def _():
    with Cluster(9, replace_after_ms=4000, epoch_batches=16) as c:
        assert c.healthy()
        c.sql("CREATE TABLE t (is_early INT)")
        for producer in range(12):
            c.save("t", f"p{producer}", 0, "is_early\n1\n")
        assert c.healthy()
        time.sleep(3)
        voters = {it["id"] for it in c.state()["nodes"] if it["voter"]}
        used = {line["partition"]: line["producer"] for line in listing(c, "t")}
        id, former = next((it["id"], node) for it in c.state()["partitions"] for node in it["replicas"] if it["id"] in used and node not in voters)
        partition = lambda: next(it for it in c.state()["partitions"] if it["id"] == id)
        c.kill(former)
        assert until(lambda: former not in (it := partition())["replicas"] and not it["under_replicated"], 90)
        snapshots = [c.save("t", used[id], seq, "is_early\n0\n")["snapshot"] for seq in range(1, 24)]
        await_seal(c, snapshots[0])
        c.kill(*(present := partition()["replicas"]))
        for path in [it for node in present for pattern in (f"shards/*-{id}-*/*", f"manifests/*-{id}/*") for it in c.data(node).glob(pattern) if it.is_file()]:
            if not (CONTROL and "manifests" in path.parts):
                path.unlink()
        c.start(*present, former)
        time.sleep(10)
        print(give_up(c, "t", 20), "batches are given up")
        status, body = answer(c, "SELECT sum(is_early) FROM t", seconds=10)
        demand(status == 200 and body["rows"] == [[12]], f"a query gets {status} {body.get('rows')}, and the list of lost batches is {c.call('GET', '/v1/tables/t/lost')}")
