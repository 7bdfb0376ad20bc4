"""P21: after a change of search_path, a prepared statement's times are read in the present zone, as in PostgreSQL. CONTROL=1 keeps the path."""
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
        db = c.pg()
        db.execute("CREATE SCHEMA staging")
        db.execute("CREATE TABLE t (ts TIMESTAMPTZ)")
        db.execute("INSERT INTO t VALUES ('2026-07-01 10:00+00')")
        db.execute("PREPARE late AS SELECT count(*) FROM t WHERE ts >= '2026-07-01 11:00'")
        db.execute("SET TIME ZONE 'Europe/Zurich'")
        if not CONTROL:
            db.execute("SET search_path = staging, public")
        given, right = ask(db, "EXECUTE late"), 0 if CONTROL else 1
        demand(given in (None, [(right,)]), f"it counts {given}, and PostgreSQL {right}")
