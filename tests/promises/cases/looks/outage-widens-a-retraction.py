"""P20: a look back at a district that has lost no row is answered, also if its partition was away when an erasure fell due.

CONTROL=1 kills no node.
"""
# Nightly: it takes longer than a few seconds.
import json
import os
import time

from lab import Cluster, case, demand, until

COUNT = "SELECT count(*) FROM t WHERE district = {}"


@case
def _():
    with Cluster(9, erase_within_ms=9000) as c:
        assert c.healthy()
        c.sql("CREATE TABLE t (district INT, ts TIMESTAMP) WITH (time_column = 'ts', cluster_by = 'district')")
        snapshot = [c.save("t", f"p{district}", seq, f"district,ts\n{district},2026-01-05\n") for seq in range(3) for district in range(4)][-1]["snapshot"]
        homes = {}
        for batch in map(json.loads, c.insist("GET", "/v1/tables/t/batches").splitlines()):
            if batch["seq"] == 1:
                homes.setdefault(batch["partition"], []).append(batch["producer"][1:])
        home, (hit, spared, *_) = max(homes.items(), key=lambda it: len(it[1]))
        away = [] if os.environ.get("CONTROL") else next(it["replicas"] for it in c.state()["partitions"] if it["id"] == home)
        c.insist("DELETE", f"/v1/tables/t/batches/p{hit}/1")
        c.kill(*away)
        time.sleep(10)
        c.start(*away)
        assert c.healthy()
        assert until(lambda: not c.rows("SELECT 1 FROM system.erasures WHERE NOT done"), 60), "the erasure did not end"
        hit, spared = (c.ask(COUNT.format(it), as_of=snapshot) for it in (hit, spared))
        demand(hit[0] == 410 or hit[1]["rows"] == [[3]], f"the district that has lost a row gets {hit}")
        demand(spared[1].get("rows") == [[3]], f"the district that has lost none gets {spared}")
