"""P1, P50, P61: a replica that skipped batches under f9352a16 has them after the upgrade, and answers rightly alone.

CONTROL=1 has the editor correct each collector's meters in batches of their own, so nothing is skipped.
"""
import os
import random

from _releases import CONTROL, EARLIER, upgrade, use
from lab import Cluster, case, demand, until

METERS, BATCHES, EPOCH_BATCHES = 60_000, 60, int(os.environ.get("EPOCH_BATCHES", 8192))
QUERIES = ["SELECT count(*), sum(wh) FROM t", "SELECT meter % 3, max(wh), min(wh), count(*) FROM t WHERE wh > 0 GROUP BY 1 ORDER BY 1"]


@case
def _():
    use(EARLIER)
    with Cluster(3, epoch_batches=EPOCH_BATCHES) as c:
        def save(producer, seq, meters, wh):
            c.save("t", producer, seq, "meter,ts,wh\n" + "".join(f"{meter},2026-01-01,{wh}\n" for meter in meters))

        def answers():
            return [c.insist("POST", "/v1/query", {"sql": sql, "cache": False})["rows"] for sql in QUERIES]

        assert c.healthy()
        c.cli("up", "--nodes", "6")
        assert until(lambda: len(c.state()["partitions"]) == 2, 60) and c.healthy()
        c.sql("CREATE TABLE t (meter INT, ts TIMESTAMP, wh INT, PRIMARY KEY (meter, ts)) WITH (time_column = 'ts')")
        halves = range(METERS // 2), range(METERS // 2, METERS)
        save("north", 0, halves[0], 0)
        save("south", 0, halves[1], 0)
        chance = random.Random(1)
        for seq in range(1, BATCHES + 1):
            save("editor", seq, halves[seq % 2] if CONTROL else chance.sample(range(METERS), METERS - 1000 * (seq - 1)), seq)
        before = answers()
        assert ["n3", "n4", "n5"] in [sorted(it["replicas"]) for it in c.state()["partitions"]]
        # A gateway that has restarted reads the feed's entries from its index, with their parts.
        c.kill(*c.nodes)
        c.wipe("n3")
        c.start(*c.nodes)
        upgrade(c)
        assert CONTROL or any("were skipped" in c.log(node) for node in c.nodes), "the earlier release has skipped nothing"
        for node in "n4", "n5":
            c.kill(node)
            c.wipe(node)
            c.start(node)
            assert c.healthy()
        demand(answers() == before, f"{before} has become {answers()}")
