"""P21: as in PostgreSQL, READ ONLY ends with the savepoint under which it was set."""
import contextlib

import psycopg

from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (n INT)")
        with contextlib.suppress(psycopg.Error):
            c.pg().execute("BEGIN; SAVEPOINT s; SET TRANSACTION READ ONLY; RELEASE s; INSERT INTO t VALUES (-1); COMMIT")
        demand(c.rows("SELECT n FROM t") == [[-1]], "the transaction has failed")
