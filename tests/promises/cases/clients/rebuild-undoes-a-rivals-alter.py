"""P40, and clients.md: a transaction fails if "a table that it reads and also truncates, renames or drops has changed".

One client rebuilds a table from a copy, while another drops one of its columns. PostgreSQL makes the second wait.
"""
import os
import threading

import psycopg

from lab import Cluster, case, demand


@case
def _():
    with Cluster(3) as c:
        db, other = c.pg("n0"), c.pg("n1")
        db.execute("CREATE TABLE customers (id INT, phone TEXT); INSERT INTO customers VALUES (1, '555-0100')")
        db.execute("BEGIN")
        db.execute("CREATE TABLE rebuilt AS SELECT DISTINCT * FROM customers")
        db.execute("DROP TABLE customers")
        db.execute("ALTER TABLE rebuilt RENAME TO customers")
        if os.environ.get("CONTROL"):
            db.execute("COMMIT")
        altered = []
        rival = threading.Thread(target=lambda: altered.append(other.execute("ALTER TABLE customers DROP COLUMN phone, ADD COLUMN note TEXT")), daemon=True)
        rival.start()
        rival.join(5)
        try:
            db.execute("COMMIT")
        except psycopg.errors.SerializationFailure:
            pass
        rival.join(60)
        found = db.execute("SELECT * FROM customers")
        columns = [column.name for column in found.description]
        demand(not altered or columns == ["id", "note"], f"DROP COLUMN phone and ADD COLUMN note were confirmed, and the table has {columns}: {found.fetchall()}")
