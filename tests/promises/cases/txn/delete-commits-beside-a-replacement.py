"""D60: a transaction fails with 40001 if the rows that it deletes are changed meanwhile. CONTROL=1 changes them by UPDATE, not by a replacement."""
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
        db.execute("CREATE TABLE t (meter INT, kwh INT)")
        c.save("t", "p", 1, "meter,kwh\n1,1\n2,2\n")
        db.execute("BEGIN")
        assert db.execute("DELETE FROM t WHERE meter = 1").rowcount == 1
        if CONTROL:
            c.sql("UPDATE t SET kwh = 5 WHERE meter = 1")
        else:
            c.save("t", "p", "2?replaces=p/1", "meter,kwh\n1,5\n2,2\n")
        is_committed = ask(db, "COMMIT") is not None
        left = c.rows("SELECT * FROM t WHERE meter = 1")
        demand(not is_committed or not left, f"DELETE 1 and COMMIT are confirmed, and the meter still has {left}")
