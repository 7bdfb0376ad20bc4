"""P63, D10: an INSERT that reads its own table begins again if it meets a rival, and so loses no update.

All keys are new, so the subquery in its SET is not run until a rival's key is redone. CONTROL=1 has one key exist from the start.
"""
# Nightly: it is a race.
import os
import threading
import time

from lab import Cluster, case, demand

UPSERT = """INSERT INTO t SELECT k, 1 FROM generate_series(1, 500000) g (k)
    ON CONFLICT (k) DO UPDATE SET n = coalesce((SELECT max(n) FROM t old WHERE old.k = excluded.k), 0) + 1"""


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (k BIGINT PRIMARY KEY, n BIGINT)")
        if os.environ.get("CONTROL"):
            c.sql("INSERT INTO t VALUES (1, 0)")
        replies, saved = [], {}
        upsert = threading.Thread(target=lambda: replies.append(c.sql(UPSERT)))
        upsert.start()
        for key in range(2, 12):
            time.sleep(0.05)
            saved[key] = c.save("t", "p", key, f"k,n\n{key},100\n")["snapshot"]
        upsert.join()
        earlier = [key for key, snapshot in saved.items() if snapshot < replies[0]["snapshot"]]
        lost = [(key, n) for key, n in c.rows("SELECT k, n FROM t WHERE k < 12 ORDER BY k") if key in earlier and n != 101]
        demand(not lost, f"these keys were saved with 100 before the upsert added 1, and have: {lost}")
