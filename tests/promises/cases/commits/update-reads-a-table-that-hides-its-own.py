"""P21: an UPDATE writes no rows of a table that a rival has just put earlier on its path."""
# Nightly: it is a race.
import contextlib
from concurrent.futures import ThreadPoolExecutor

import psycopg

from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c, ThreadPoolExecutor() as pool:
        db = c.pg()
        db.execute("CREATE SCHEMA a; CREATE SCHEMA b; CREATE TABLE b.t AS SELECT 1 AS k, 0 AS n; SET search_path = a, b")
        hiding = pool.submit(lambda: [c.ask(sql) for sql in ["CREATE TABLE a.t AS SELECT 2 AS k, 0 AS n", "DROP TABLE a.t"] * 100])
        while not hiding.done():
            with contextlib.suppress(psycopg.errors.SerializationFailure):
                db.execute("UPDATE t SET n = n + 1", prepare=False)
        demand((rows := c.rows("SELECT k FROM b.t")) == [[1]], f"a table of one row has {rows}")
