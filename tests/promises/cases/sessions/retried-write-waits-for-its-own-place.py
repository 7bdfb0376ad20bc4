"""D72, D10: a token with `--max-concurrent 1` may run one statement at a time, and a write that conflicts reads its rows again.

One session sends one UPDATE after another, beside a producer that corrects the same key. CONTROL=1 allows the token two.
"""
# Nightly: it is a race.
import os
import threading

import psycopg

from lab import Cluster, case, demand


@case
def _():
    with Cluster(3, "--secure") as c:
        c.sql("CREATE TABLE t (k INT PRIMARY KEY, n BIGINT)")
        c.save("t", "p", 0, "k,n\n1,0\n")
        limit = 2 if os.environ.get("CONTROL") else 1
        token = c.insist("POST", "/v1/tokens", {"name": "editor", "rights": ["read", "write"], "max_concurrent": limit})["token"]
        done = threading.Event()

        def feed():
            for seq in range(1, 100_000):
                if done.is_set():
                    return
                c.save("t", "p", seq, f"k,n\n1,{seq}\n")

        feeder, db, refusals = threading.Thread(target=feed), c.pg(token=token), []
        feeder.start()
        for sql in ["UPDATE t SET n = n + 1 WHERE k = 1", "UPDATE t SET n = n + 1 WHERE k = 1 RETURNING n"] * 20:
            try:
                db.execute(sql)
            except psycopg.Error as error:
                refusals.append(f"{error.sqlstate}: {error}")
        done.set()
        feeder.join()
        demand(not refusals, f"the token's only session was refused {len(refusals)} of 40 statements, with {refusals[:1]}")
