"""P21, P29: a tiny NUMERIC leaves the exact numbers beside it exact, or is refused. CONTROL=1 takes 1e-10."""
import contextlib
import os
from decimal import Decimal

import psycopg

from lab import Cluster, case, demand

TINY, ID = Decimal("1e-10" if os.environ.get("CONTROL") else "1e-40"), 2**53


@case
def _():
    with Cluster(1) as c, c.pg() as db:
        db.execute("CREATE TABLE t (id BIGINT)")
        db.execute(f"INSERT INTO t VALUES ({ID}), ({ID + 1})")
        with contextlib.suppress(psycopg.DataError, psycopg.NotSupportedError):
            db.execute("DELETE FROM t WHERE id = ANY (%s)", [[Decimal(ID), TINY]])
        left = db.execute("SELECT id FROM t").fetchall()
        demand((ID + 1,) in left, f"a DELETE of {ID} and {TINY} took {ID + 1} too")
