"""P27: `missing` counts the batches of the answer's snapshot, also if some that the query does not want expire while it runs.

The query reads one table for a second or so, and then counts another's newest rows. A short query at the same or a later snapshot
must not lack more batches, since none is saved meanwhile. CONTROL=1 has the long query count all of that table's rows.
"""
# Nightly: it takes longer than a few seconds.
import datetime
import json
import os
import time
from concurrent.futures import ThreadPoolExecutor

from lab import Cluster, case, demand

BATCHES, RETENTION_S = 9, 12
SLOW = f"SELECT 2, count(*) FROM u WHERE {'md5(' * 12}n::text{')' * 12} > '0'"


@case
def _():
    with Cluster(9) as c:
        assert c.healthy()
        c.sql("CREATE TABLE u (n INT)")
        c.sql("INSERT INTO u SELECT * FROM generate_series(1, 500000)")
        c.sql(f"CREATE TABLE t (ts TIMESTAMP) WITH (time_column = 'ts', retention = '{RETENTION_S} seconds')")
        began, now = time.monotonic(), datetime.datetime.now(datetime.timezone.utc).replace(tzinfo=None)
        for producer in range(BATCHES):
            c.save("t", f"p{producer}", 0, f"ts\n{now}\n")
            c.save("t", f"p{producer}", 1, f"ts\n{now + datetime.timedelta(hours=1)}\n")
        listed = {json.loads(line)["partition"] for line in c.insist("GET", "/v1/tables/t/batches").splitlines()}
        lost = min(listed - {c.insist("GET", "/v1/tables/u/batches")["partition"]})
        replicas = next(it["replicas"] for it in c.state()["partitions"] if it["id"] == lost)
        c.kill(*replicas)
        gateway, seen = min({"n0", "n1", "n2"} - set(replicas)), set()
        window = "" if os.environ.get("CONTROL") else f" WHERE ts > '{now + datetime.timedelta(seconds=5)}'"

        def follow(sql):
            lacking = None
            while lacking != BATCHES // 3:
                assert time.monotonic() < began + RETENTION_S + 40, "nothing expired"
                status, answer = c.ask(sql, gateway, on_unreachable="partial", cache=False)
                if status == 200:
                    seen.add((answer["snapshot"], lacking := sum(it["batches"] for it in answer["missing"])))
                time.sleep(0.05)
        with ThreadPoolExecutor() as pool:
            list(pool.map(follow, [f"{SLOW} UNION ALL SELECT 3, count(*) FROM t{window}", "SELECT count(*) FROM t"]))
        fewer, more = min(it for it in seen if it[1] == BATCHES // 3), max(it for it in seen if it[1] > BATCHES // 3)
        demand(more[0] < fewer[0], f"snapshot {fewer[0]} lacks {fewer[1]} batches, and snapshot {more[0]} lacks {more[1]}")
