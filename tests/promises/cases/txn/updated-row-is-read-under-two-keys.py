"""P13, P37: a transaction that has updated a row never reads it twice, though another has changed its key. CONTROL=1 has the other change its value."""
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
        db.execute("CREATE TABLE t (id INT PRIMARY KEY, kwh INT)")
        db.execute("INSERT INTO t VALUES (1, 10)")
        db.execute("BEGIN")
        db.execute("UPDATE t SET kwh = kwh + 1 WHERE id = 1")
        c.sql("UPDATE t SET kwh = 20 WHERE id = 1" if CONTROL else "UPDATE t SET id = 2 WHERE id = 1")
        rows = ask(db, "SELECT id, kwh FROM t ORDER BY 1")
        demand(rows is None or len(rows) == 1, f"the table's only row is read as {rows}")
