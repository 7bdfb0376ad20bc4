"""P13: a query is answered beside a feed whose rows expire each second, given ten times as long as it takes alone.

It reads the table twice, and the first reading takes seconds. CONTROL=1 asks only for rows that are not expiring.
"""
# Nightly: it takes longer than a few seconds.
import itertools
import threading
import time

from _common import CONTROL, at
from lab import Cluster, case, demand


def feed(c):
    for seq in itertools.count():
        c.call("PUT", f"/v1/tables/t/batches/feed/{seq}", f"ts,wh\n{at(0)},1\n", content_type="text/csv")
        time.sleep(0.2)


@case
def _():
    with Cluster(3) as c:
        c.sql("CREATE TABLE t (ts TIMESTAMP, wh BIGINT) WITH (time_column = 'ts', retention = '5 seconds')")
        rows = f"t WHERE ts >= '{at(1800 if CONTROL else -1800)}'"
        slow = " + ".join(f"ln(wh * 1.{n}1)" for n in range(8))
        sql, alone_s = f"SELECT count(*) FROM {rows} AND wh < (SELECT round(sum({slow}), 2) FROM {rows})", 0
        for first in itertools.takewhile(lambda _: alone_s < 4, itertools.count(1, 20_000)):
            c.sql(f"INSERT INTO t SELECT '{at(3600)}', n FROM generate_series({first}, {first + 19_999}) n")
            began = time.monotonic()
            c.sql(sql, cache=False, timeout_ms=30_000)
            alone_s = time.monotonic() - began
        threading.Thread(target=feed, args=(c,), daemon=True).start()
        time.sleep(8)
        status, answer = c.call("POST", "/v1/query", {"sql": sql, "cache": False, "timeout_ms": int(alone_s * 10_000)}, timeout=400)
        demand(status == 200, f"a query of {alone_s:.0f} s got {status} {answer}")
