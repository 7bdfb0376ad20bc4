"""P33: rows that a view outlives expire though one worker keeps restarting, since a majority of each partition is always up.

The views are slow on purpose, so that a fold takes longer than the worker stays up.
CONTROL=1 kills the worker once and leaves it down.
"""
# Nightly: it takes longer than a few seconds.
import datetime
import os
import time

from _common import listing
from lab import Cluster, case, demand, until

ROWS, BATCHES, VIEWS, PERIOD_S, PATIENCE_S = 200_000, 3, 6, 4, 100


@case
def _():
    with Cluster(6, cores=1) as c:
        assert c.healthy()
        c.sql("CREATE TABLE t (meter INT, ts TIMESTAMP, kwh INT) WITH (time_column = 'ts')")
        for n in range(VIEWS):
            c.sql(f"CREATE MATERIALIZED VIEW v{n} WITH (retention = 'forever') AS SELECT meter, ts::date AS day, sum(kwh + {n}) kwh, approx_quantile(kwh, 0.5) median, approx_count_distinct(kwh) kinds FROM t GROUP BY 1, 2")
        day = datetime.date.today() - datetime.timedelta(40)
        for seq in range(BATCHES):
            c.save("t", "p", seq + 1, "meter,ts,kwh\n" + "".join(f"{seq * ROWS + n},{day},{n % 977}\n" for n in range(ROWS)))
        partition = listing(c, "t")[0]["partition"]
        victim = max(next(it["replicas"] for it in c.state()["partitions"] if it["id"] == partition))
        assert victim not in ("n0", "n1", "n2")
        c.sql("ALTER TABLE t SET (retention = '1 minute')")
        began, restarts = time.monotonic(), 0
        while (left := c.insist("POST", "/v1/query", {"sql": "SELECT count(*) FROM t"})["rows"][0][0]) and time.monotonic() < began + PATIENCE_S:
            c.kill(victim)
            if not os.environ.get("CONTROL"):
                c.start(victim)
                restarts += 1
            time.sleep(PERIOD_S)
        took, problems = time.monotonic() - began, c.state()["problems"]
        print(f"{left} rows after {took:.0f} s and {restarts} restarts; problems: {problems}")
        assert until(lambda: c.ask("SELECT count(*) FROM t")[1].get("rows") == [[0]], PATIENCE_S), "a fold is too slow even without restarts"
        rest = time.monotonic() - began - took
        demand(not left, f"{left} due rows stayed for {took:.0f} s while one replica of three restarted {restarts} times, and went {rest:.0f} s after that ended")
