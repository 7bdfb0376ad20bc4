"""P21: a DELETE holds no earlier row to a NOT VALID check."""
import contextlib

import psycopg

from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (n INT)")
        with contextlib.suppress(psycopg.Error):
            c.pg().execute("BEGIN; INSERT INTO t VALUES (-1), (2); ALTER TABLE t ADD CHECK (n > 0) NOT VALID; DELETE FROM t WHERE n = 2; COMMIT")
        demand(c.rows("SELECT n FROM t") == [[-1]], "the transaction has failed")
