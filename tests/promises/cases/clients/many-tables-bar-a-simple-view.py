"""D27: a simple materialized view can be made while the catalog is within its limits. Dropped tables stay in it for a day."""
# Nightly: it takes longer than a few seconds.
import os

import psycopg

from lab import Cluster, case, demand


@case
def _():
    with Cluster(1, memory_bytes=4 << 30) as c:
        db, columns = c.pg(), ", ".join(f"c{n} INT" for n in range(50))
        db.execute("CREATE TABLE t (n INT)")
        for round in range(50):
            if not os.environ.get("CONTROL"):
                db.execute(";".join(f"CREATE TABLE t{round}_{n} ({columns})" for n in range(100)))
            try:
                db.execute(f"CREATE MATERIALIZED VIEW v{round} AS SELECT n, count(*) FROM t GROUP BY 1")
            except psycopg.errors.ProgramLimitExceeded as error:
                demand(False, f"beside {round + 1}00 other tables: {error}")
