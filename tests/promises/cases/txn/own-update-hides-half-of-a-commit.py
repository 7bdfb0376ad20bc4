"""P34, P13: a transaction sees all of another's commit or none, also if that has changed a row that it has updated itself. CONTROL=1 has no key."""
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
        db, other = c.pg(), c.pg()
        db.execute(f"CREATE TABLE accounts (id INT {'' if CONTROL else 'PRIMARY KEY'}, balance INT)")
        db.execute("INSERT INTO accounts VALUES (1, 100), (2, 100), (3, 100)")
        db.execute("BEGIN")
        db.execute("UPDATE accounts SET balance = balance - 10 WHERE id = 1")
        db.execute("UPDATE accounts SET balance = balance + 10 WHERE id = 2")
        with other.transaction():
            other.execute("UPDATE accounts SET balance = balance - 50 WHERE id = 1")
            other.execute("UPDATE accounts SET balance = balance + 50 WHERE id = 3")
        rows = ask(db, "SELECT id, balance FROM accounts ORDER BY 1")
        demand(rows is None or sum(it for _, it in rows) == 300, f"every transfer keeps a total of 300, and the transaction reads {rows}")
