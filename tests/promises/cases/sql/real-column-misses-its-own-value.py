"""P21: a row of a REAL column is found by the REAL that it was given, or something is refused. CONTROL=1 takes 0.5, which a float holds exactly."""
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
        db, value = c.pg(), 0.5 if CONTROL else 0.1
        ask(db, "CREATE TABLE t (x REAL)")
        ask(db, f"INSERT INTO t VALUES ({value})")
        counts = [ask(db, f"SELECT count(*) FROM t WHERE x = {value}::real"), ask(db, f"SELECT count(*) FROM t WHERE x >= {value}::real"),
                  ask(db, "SELECT count(*) FROM t WHERE x = %s", [psycopg.types.numeric.Float4(value)])]
        demand(all(it in (None, [(1,)]) for it in counts), f"=, >= and a float4 parameter count {counts}, where PostgreSQL counts 1 each time")
