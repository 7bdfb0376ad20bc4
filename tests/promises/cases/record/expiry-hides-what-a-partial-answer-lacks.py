"""B5, P26, P27: an answer that lacks a partition's rows says so, also if they expire while the query runs.

The query counts a whole table, reads another for a second or so, and then counts the first one's newest rows.
CONTROL=1 leaves out that last part.
"""
# Nightly: it takes longer than a few seconds.
import datetime
import json
import os
import time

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
        listed = {json.loads(line)["partition"] for line in c.insist("GET", "/v1/tables/t/batches").splitlines()}
        lost = min(listed - {c.insist("GET", "/v1/tables/u/batches")["partition"]})
        replicas = next(it["replicas"] for it in c.state()["partitions"] if it["id"] == lost)
        c.kill(*replicas)
        parts = ["SELECT 1, count(*) FROM t", SLOW, f"SELECT 3, count(*) FROM t WHERE ts > '{now + datetime.timedelta(seconds=5)}'"]
        sql, counts = " UNION ALL ".join(parts[:2] if os.environ.get("CONTROL") else parts), []
        while 0 not in counts:
            assert time.monotonic() < began + RETENTION_S + 40, "nothing expired"
            status, answer = c.ask(sql, min({"n0", "n1", "n2"} - set(replicas)), on_unreachable="partial", cache=False)
            if status == 200:
                counts.append(count := dict(answer["rows"])[1])
                lacking = sum(it["rows"] for it in answer["missing"])
                demand(count + lacking in (0, BATCHES), f"it counts {count} of {BATCHES} rows, with complete = {answer['complete']} and missing = {answer['missing']}")
        assert len(counts) > 1, "the rows expired too soon"
