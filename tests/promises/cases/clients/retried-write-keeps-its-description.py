"""P21: rows come in the types that the client was told, also if their statement ran again after a rival's `ALTER TABLE`."""
# Nightly: it takes longer than a few seconds.
import os
import threading

import psycopg

from lab import Cluster, case, demand


@case
def _():
    with Cluster(3) as c:
        db, other = c.pg("n0", prepare_threshold=None), c.pg("n1")
        threading.excepthook = lambda _: None
        for n in range(100):
            db.execute(f"CREATE TABLE t{n} (id INT, wh BIGINT, note TEXT); INSERT INTO t{n} VALUES (1, 1500, '')")
            other.execute(f"BEGIN; ALTER TABLE t{n} ALTER wh TYPE DOUBLE PRECISION")
            rival = threading.Timer(n % 20 / 1000, other.execute, ["COMMIT"])
            rival.start()
            if os.environ.get("CONTROL"):
                rival.join()
            try:
                rows = db.execute(f"UPDATE t{n} SET note = 'billed' WHERE id = %s RETURNING wh", [1], binary=True).fetchall()
                demand(rows == [(1500,)], f"wh is 1500 before and after its new type, and RETURNING gave {rows} at try {n + 1}")
            except (psycopg.errors.SerializationFailure, psycopg.errors.FeatureNotSupported):
                pass
            rival.join()
