"""P34, P13: an upsert in a transaction sees all of another's commit or none, also if that has changed a key that it has written.

CONTROL=1 reads the same rows by `UPDATE … RETURNING`.
"""
import os

import psycopg

from lab import Cluster, case, demand

READ = ("UPDATE accounts SET balance = balance" if os.environ.get("CONTROL") else
        "INSERT INTO accounts VALUES (1, 0), (2, 0), (3, 0) ON CONFLICT (id) DO UPDATE SET balance = accounts.balance")


@case
def _():
    with Cluster(1) as c:
        db, other = c.pg(), c.pg()

        def move(connection, amount, source, target):
            connection.execute(f"UPDATE accounts SET balance = balance - {amount} WHERE id = {source}")
            connection.execute(f"UPDATE accounts SET balance = balance + {amount} WHERE id = {target}")

        db.execute("CREATE TABLE accounts (id INT PRIMARY KEY, balance INT)")
        db.execute("INSERT INTO accounts VALUES (1, 100), (2, 100), (3, 100)")
        db.execute("BEGIN")
        move(db, 10, 1, 2)
        with other.transaction():
            move(other, 50, 1, 3)
        try:
            rows = sorted(db.execute(f"{READ} RETURNING id, balance").fetchall())
        except psycopg.errors.SerializationFailure:
            return
        demand(sum(it for _, it in rows) == 300, f"every transfer keeps a total of 300, and the upsert returns {rows}")
