"""A transaction may make 1,024 removals, also while some wait that are too few to hurry their erasure.
CONTROL=1 has none wait."""
# Nightly: it takes longer than a few seconds.
import os

import psycopg
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (n INT)")
        c.save("t", "p", 1, "n\n" + "".join(f"{n}\n" for n in range(1100)))
        db, waiting = c.pg(autocommit=False), 0 if os.environ.get("CONTROL") else 250
        for numbers in range(waiting), range(250, 1050):
            for n in numbers:
                db.execute(f"DELETE FROM t WHERE n = {n}")
            try:
                db.commit()
            except psycopg.Error as error:
                demand(False, f"with {waiting} deletions waiting, a transaction of {len(numbers)} is refused: {error}")
        demand(c.rows("SELECT count(*) FROM t") == [[300 - waiting]], "other rows are left")
