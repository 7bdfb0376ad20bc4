"""P21, P29: DELETE FROM ONLY t takes no row of a table that is called "only". CONTROL=1 leaves ONLY out."""
import os

import psycopg

from lab import Cluster, case, demand

CONTROL = os.environ.get("CONTROL") == "1"


def ask(connection, sql, values=None):
    """The rows, or None if the statement is refused."""
    try:
        cursor = connection.execute(sql, values)
        return cursor.fetchall() if cursor.description else []
    except psycopg.Error:
        return None


@case
def _():
    with Cluster(1) as c:
        db, only = c.pg(), "" if CONTROL else "ONLY"
        db.execute("CREATE TABLE t AS SELECT 1 AS n")
        db.execute('CREATE TABLE "only" AS SELECT generate_series AS n FROM generate_series(1, 3)')
        counted = ask(db, f"SELECT count(*) FROM {only} t")
        ask(db, f"DELETE FROM {only} t")
        left = ask(db, 'SELECT count(*) FROM "only"')
        demand(counted in (None, [(1,)]) and left == [(3,)], f"t's one row is counted as {counted}, and the other table has {left} of its 3 rows left")
