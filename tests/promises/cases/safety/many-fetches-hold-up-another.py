"""P46: a batch whose replicas all answer can be fetched, however many clients ask for one that is out of reach."""
# Nightly: a busy machine can miss one of its deadlines.
import json
import threading
import time

from _safety import CONTROL
from lab import Cluster, case, demand


@case
def _():
    with Cluster(9) as c:
        c.sql("CREATE TABLE t (n INT)")
        for n in range(40):
            c.save("t", f"p{n}", 1, "n\n1\n")
        replicas = {partition["id"]: set(partition["replicas"]) for partition in c.state()["partitions"]}
        holders = {it["producer"]: replicas[it["partition"]] for it in map(json.loads, c.insist("GET", "/v1/tables/t/batches").splitlines())}
        away = next(it for it in holders if "n0" not in holders[it] and not {"n1", "n2"} <= holders[it])
        near = next(it for it in holders if not holders[it] & holders[away])
        fetch = lambda producer: c.call("GET", f"/v1/tables/t/batches/{producer}/1", timeout=15)[0]
        c.pause(*holders[away])
        c.insist("GET", f"/v1/tables/t/batches/{near}/1")
        for _ in range(0 if CONTROL else 128):
            threading.Thread(target=c.call, args=("GET", f"/v1/tables/t/batches/{away}/1"), daemon=True).start()
        time.sleep(1)
        demand(fetch(near) == 200, "beside 128 fetches from a partition that is out of reach, one from a sound partition got no answer in 15 s")
