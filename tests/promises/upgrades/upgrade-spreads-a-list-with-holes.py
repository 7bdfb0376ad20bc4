"""P61, P13, P65: an upgrade changes no answer, also if one replica has skipped batches under f9352a16.

n3 gets an empty disk under that release, and skips batches. n4 and n5 are sound. The nodes are then upgraded one at a time, each
while the cluster is healthy. n3 gets another empty disk before `finalize`. CONTROL=1 leaves out the first empty disk.
Run it with EARLIER=BINARY, from upgrades/.
"""
import random

from _releases import CONTROL, EARLIER, THIS, use
from lab import Cluster, case, demand, until

METERS, BATCHES = 60_000, 40


@case
def _():
    use(EARLIER)
    with Cluster(3) as c:
        def save(producer, seq, meters, wh):
            c.save("t", producer, seq, "meter,ts,wh\n" + "".join(f"{meter},2026-01-01,{wh}\n" for meter in meters))

        def answer():
            return c.insist("POST", "/v1/query", {"sql": "SELECT count(*), sum(wh) FROM t", "cache": False})["rows"]

        def restart(node, is_empty=False):
            c.kill(node)
            if is_empty:
                c.wipe(node)
            c.start(node)
            assert c.healthy()

        assert c.healthy()
        c.cli("up", "--nodes", "6")
        assert until(lambda: len(c.state()["partitions"]) == 2, 60) and c.healthy()
        c.sql("CREATE TABLE t (meter INT, ts TIMESTAMP, wh INT, PRIMARY KEY (meter, ts)) WITH (time_column = 'ts')")
        save("north", 0, range(METERS // 2), 0)
        save("south", 0, range(METERS // 2, METERS), 0)
        chance = random.Random(1)
        for seq in range(1, BATCHES + 1):
            save("editor", seq, chance.sample(range(METERS), METERS - 2000), seq)
        assert ["n3", "n4", "n5"] in [sorted(it["replicas"]) for it in c.state()["partitions"]]
        restart("n3", is_empty=not CONTROL)
        save("south", 1, range(METERS - 100, METERS), 100)
        before = answer()
        assert before[0][0] == METERS, before
        use(THIS)
        for node in c.nodes:
            restart(node)
        upgraded = answer()
        takers = [node for node in ("n4", "n5") if "superseded rows was shipped" in c.log(node)]
        restart("n3", is_empty=True)
        assert until(lambda: c.call("POST", "/v1/cluster/finalize", {})[0] == 200, 60) and c.healthy()
        for node in "n3", "n4", "n5":
            restart(node)
        finalized = answer()
        demand(before == upgraded == finalized,
               f"{before} is {upgraded} after the upgrade, and {finalized} after `finalize` and restarts, in a healthy cluster; {takers} took a peer's list")
