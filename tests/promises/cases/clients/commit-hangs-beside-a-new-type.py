"""D60: a transaction that has lost to a rival's ALTER TABLE gets 40001, also at a gateway that has yet to hear of that."""
# Nightly: it takes longer than a few seconds.
import time

import psycopg

from _race import CONTROL
from lab import Cluster, case, demand


@case
def _():
    with Cluster(3) as c:
        sessions = [c.pg(node, options="-c statement_timeout=8000") for node in c.nodes]
        for n in range(60):
            db, rival = sessions[n % 3], sessions[(n + 1 + n % 2) % 3]
            rival.execute(f"CREATE TABLE t{n} (k INT, v BIGINT); INSERT INTO t{n} VALUES (1, 0), (2, 0), (3, 5)")
            db.execute(f"BEGIN; DELETE FROM t{n} WHERE v = 0 AND k > 0")
            rival.execute(f"UPDATE t{n} SET v = 1 WHERE k = 1")
            rival.execute(f"ALTER TABLE t{n} ALTER v TYPE DECIMAL(20,0)")
            if CONTROL:
                c.sql(f"SELECT count(*) FROM t{n}", f"n{n % 3}")
            began = time.monotonic()
            try:
                db.execute("COMMIT")
            except psycopg.Error as error:
                demand(error.sqlstate == "40001", f"after {time.monotonic() - began:.0f} s the COMMIT gets {error.sqlstate}: {error}")
