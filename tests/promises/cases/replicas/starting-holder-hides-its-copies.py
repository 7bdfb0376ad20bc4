"""P49, D89: no batch is given up while a replaced worker, which has just been started, has a copy.

CONTROL=1 asks for the lost batches only five seconds after that start.
"""
# Nightly: it takes longer than a few seconds.
import threading
import time

from lab import Cluster, case, demand, until
from _replicas import CONTROL, answer, listing


@case
def _():
    with Cluster(9, replace_after_ms=4000) as c:
        assert c.healthy()
        c.sql("CREATE TABLE t (v INT)")
        for producer in range(12):
            c.save("t", f"p{producer}", 0, "v\n1\n")
        assert c.healthy()
        time.sleep(3)
        voters, used = {it["id"] for it in c.state()["nodes"] if it["voter"]}, {line["partition"] for line in listing(c, "t")}
        id, former = next((it["id"], node) for it in c.state()["partitions"] for node in it["replicas"] if it["id"] in used and node not in voters)
        partition = lambda: next(it for it in c.state()["partitions"] if it["id"] == id)
        c.kill(former)
        assert until(lambda: former not in (it := partition())["replicas"] + it["leaving"] and not it["under_replicated"], 90)
        c.kill(*(present := partition()["replicas"]))
        [it.unlink() for node in present for it in c.data(node).glob(f"shards/*-{id}-*/*") if it.is_file()]
        c.start(*present)
        time.sleep(5)
        threading.Thread(target=c.start, args=(former,)).start()
        time.sleep(5 * CONTROL)
        end, given_up = time.monotonic() + 4, 0
        while time.monotonic() < end:
            status, body = c.call("GET", "/v1/tables/t/lost")
            if status == 200 and (batches := sum(it["batches"] for it in body["lost"])):
                print(batches, "batches are listed")
                given_up += batches * (c.call("POST", "/v1/tables/t/lost/give-up", {"batches": batches})[0] == 200)
        rows = answer(c, "SELECT sum(v) FROM t")[1].get("rows")
        demand(rows == [[12]], f"{given_up} batches were given up while {former} had them, and the 12 rows now sum to {rows}")
