"""P12, P44: a keyed cluster that is given far more than its two cores can do answers each request by its deadline, says that it
is behind, and serves again soon after the load has ended.

Producers send new meters, new rounds and corrections as fast as they can, beside dashboards. CONTROL=1 has a few of each.
"""
# Nightly: it takes longer than a few seconds.
import collections
import os
import time

import numpy as np

from lab import Cluster, case, demand, until
from _overload import CONTROL, arrow, pin, side_by_side

PRODUCERS, READERS = (2, 1) if CONTROL else (int(os.environ.get("PRODUCERS", 300)), int(os.environ.get("READERS", 60)))
METERS, SECONDS, ROUNDS = int(os.environ.get("METERS", 2000)), int(os.environ.get("LOAD_SECONDS", 60)), 3
TIMEOUT_S, SLACK_S, RECOVERY_S = 5, 3, 30


@case
def _():
    with Cluster(int(os.environ.get("NODES", 3))) as c:
        c.sql("CREATE TABLE billed (meter BIGINT, ts TIMESTAMP, kwh BIGINT, PRIMARY KEY (meter, ts)) WITH (time_column = 'ts')")
        c.sql("CREATE MATERIALIZED VIEW hourly AS SELECT date_trunc('hour', ts) AS hour, sum(kwh) AS kwh FROM billed GROUP BY 1")
        assert c.healthy()
        pin(c, 2)
        end, saved = time.monotonic() + SECONDS, [0] * PRODUCERS
        replies, lateness, problems = collections.Counter(), collections.defaultdict(float), collections.Counter()

        def timed(kind, deadline_s, request):
            began, status = time.monotonic(), request()[0]
            replies[kind, status] += 1
            lateness[kind] = max(lateness[kind], time.monotonic() - began - deadline_s)
            time.sleep(0 if status == 200 else 0.5)
            return status == 200

        def body(producer):
            meters, seq = np.arange(METERS) + producer * METERS, saved[producer]
            ts = np.datetime64("2026-01-01", "us") + np.timedelta64(15 * (seq // 2 % ROUNDS), "m")
            return arrow(meter=meters, ts=np.full(METERS, ts), kwh=meters % 100 + seq)

        def put(producer):
            path = f"/v1/tables/billed/batches/p{producer}/{saved[producer]}"
            return c.call("PUT", path, body(producer), node=f"n{producer % 3}", content_type="application/vnd.apache.arrow.stream", timeout=60)

        def client(nth):
            while time.monotonic() < end:
                if nth < PRODUCERS:
                    saved[nth] += timed("save", 30, lambda: put(nth))
                elif nth < PRODUCERS + READERS:
                    sql = "SELECT * FROM hourly" if nth % 2 else f"SELECT sum(kwh) FROM billed WHERE meter % {nth} = 0"
                    timed("query", TIMEOUT_S, lambda: c.ask(sql, f"n{nth % 3}", timeout_ms=TIMEOUT_S * 1000))
                else:
                    status, state = c.call("GET", "/v1/cluster")
                    problems.update(state["problems"] if status == 200 else [])
                    time.sleep(2)

        side_by_side(PRODUCERS + READERS + 1, client)
        ended = time.monotonic()
        count = lambda node: c.ask("SELECT count(*) FROM billed", node, timeout_ms=TIMEOUT_S * 1000)
        serves = until(lambda: all(count(node)[0] == 200 for node in ["n0", "n1", "n2"]) and c.healthy(1), 300)
        recovery_s = time.monotonic() - ended
        print(f"{dict(replies)}, late by {dict(lateness)}, {c.log('n0').count('has a leader')} elections, {dict(problems)}, served after {recovery_s:.0f} s")
        demand({status for _, status in replies} <= {200, 429, 503}, f"the replies were {dict(replies)}")
        demand(max(lateness.values()) <= SLACK_S, f"replies came so many seconds after their deadlines: {dict(lateness)}")
        demand(problems or replies["query", 503] <= replies["query", 200], "most queries failed, and no problem was named")
        demand(serves and recovery_s <= RECOVERY_S, f"after {SECONDS} s of load, queries failed for {recovery_s:.0f} s more")
        # A batch whose outcome is unknown is sent again, so that the count is known.
        for producer in range(PRODUCERS):
            demand(until(lambda: put(producer)[0] == 200, 60), "an idle cluster refuses a batch")
        rows = c.insist("POST", "/v1/query", {"sql": "SELECT count(*) FROM billed"})["rows"]
        demand(rows == [[METERS * sum(min(seq // 2 + 1, ROUNDS) for seq in saved)]], f"the count is {rows}")
