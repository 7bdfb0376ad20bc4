"""P28, D12: a transaction deletes a key and rewrites the table. A lower version that arrives in between never counts.
CONTROL=1 rewrites nothing."""
import contextlib
import os

import psycopg
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c, c.pg() as pg:
        c.sql("CREATE TABLE t (meter INT PRIMARY KEY, version INT) WITH (version_column = 'version')")
        c.save("t", "p", 1, "meter,version\n1,5\n")
        with contextlib.suppress(psycopg.errors.SerializationFailure), pg.transaction():
            pg.execute("DELETE FROM t WHERE meter = 1")
            c.save("t", "p", 2, "meter,version\n1,2\n")
            pg.execute("ALTER TABLE t ADD tariff INT" + ("" if os.environ.get("CONTROL") else " DEFAULT 1"))
        demand(c.rows("SELECT version FROM t") != [[2]], "the deleted key counts with its outranked version")
