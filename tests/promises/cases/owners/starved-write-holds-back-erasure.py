"""P32: with all members up, an erasure ends within erase_within_ms, also beside a write that never can.

The upsert reads its own table, and so begins again whenever one key is corrected. CONTROL=1 leaves it out.
"""
# Nightly: it takes longer than a few seconds.
import os
import threading
import time

from lab import Cluster, case, demand, until

UPSERT = "INSERT INTO r SELECT m, ts, n + 1 FROM r WHERE m >= 0 ON CONFLICT (m, ts) DO UPDATE SET n = excluded.n"


def correct(c, has_ended):
    for seq in range(100_000):
        if has_ended.wait(0.1):
            return
        c.save("r", "editor", seq, f"m,ts,n\n7,2100-01-01,{seq}\n", "n1")


@case
def _():
    with Cluster(3, erase_within_ms=6000) as c:
        c.sql("CREATE TABLE r (m BIGINT, ts TIMESTAMP, n BIGINT, PRIMARY KEY (m, ts)) WITH (time_column = 'ts', retention = '2 minutes')")
        c.sql("INSERT INTO r SELECT n, '2100-01-01', 0 FROM generate_series(0, 1000000) g (n)")
        c.sql("INSERT INTO r SELECT -1, now() + n * interval '1 second', 0 FROM generate_series(-115, 200) g (n)")
        has_ended = threading.Event()
        threading.Thread(target=correct, args=(c, has_ended), daemon=True).start()
        if not os.environ.get("CONTROL"):
            request = ("POST", "/v1/query", {"sql": UPSERT, "timeout_ms": 3_600_000})
            threading.Thread(target=c.call, args=request, kwargs={"timeout": 3600}, daemon=True).start()
        time.sleep(15)
        c.sql("DELETE FROM r WHERE m = 100", "n1")
        erasures = lambda: c.rows("SELECT done, waiting_for FROM system.erasures", "n1")
        is_done = until(lambda: erasures()[0][0], 60)
        [[late]] = c.rows("SELECT count(*) FROM r WHERE ts < now() - interval '2 minutes'", "n1")
        has_ended.set()
        demand(is_done, f"after ten times erase_within_ms the erasure is {erasures()}, and rows have not expired for {late} s")
