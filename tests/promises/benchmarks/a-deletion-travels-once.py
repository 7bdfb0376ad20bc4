"""The ledger's feed carries a deletion to the workers that have its rows, and a later DELETE does not send it again."""
import collections
import random
import re
import time

from lab import Cluster, case, demand

NODES, PRODUCERS, EACH, DELETED, REPLICAS, KEY_BYTES = 18, 12, 20_000, 10_000, 3, 10
ids = random.sample(range(10**13, 10**14), PRODUCERS * EACH)


def sent(c):
    """The bytes that nodes have sent each other, by purpose."""
    total = collections.Counter()
    for node in c.nodes:
        metrics = str(c.call("GET", "/metrics", node=node)[1]).replace("\\n", "\n")
        for purpose, count in re.findall(r'^tallyfold_peer_sent_bytes_total\S*purpose="(\w+)"\S* (\d+)', metrics, re.M):
            total[purpose] += int(count)
    return total


@case
def _():
    with Cluster(NODES) as c:
        def fed(name, meters):
            before = sent(c)
            assert c.sql(f"DELETE FROM r WHERE meter IN ({', '.join(map(str, meters))})")["rows_affected"] == len(meters)
            c.sql("SELECT sum(wh) FROM r")
            time.sleep(3)
            moved = sent(c) - before
            print(f"{name}: {dict(moved)}")
            return moved["feed"]

        c.sql("CREATE TABLE r (meter BIGINT, ts TIMESTAMP, wh BIGINT) WITH (time_column = 'ts')")
        for producer in range(PRODUCERS):
            c.save("r", f"p{producer}", 1, "meter,ts,wh\n" + "".join(f"{it},2026-01-01 00:00:00,1\n" for it in ids[producer * EACH:][:EACH]))
        of_one = fed("keys of one producer", ids[:DELETED])
        later = fed("one more key", [ids[DELETED]])
        of_all = fed("keys of all the others", random.sample(ids[EACH:], DELETED))
        demand(later * 20 < of_one, f"a DELETE of one key fed {later} B, after one that fed {of_one} B")
        demand(of_one < REPLICAS * DELETED * KEY_BYTES, f"one partition's keys fed {of_one} B, and those of all {of_all} B")
