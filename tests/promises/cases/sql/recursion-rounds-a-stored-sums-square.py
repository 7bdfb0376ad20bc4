"""P21: a stored sum that a recursive query has divided keeps its digits in a product. CONTROL=1 declares the column as NUMERIC."""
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
        db.execute("CREATE TABLE readings (kwh DECIMAL(12,3))")
        db.execute("INSERT INTO readings VALUES (3.124)")
        if CONTROL:
            db.execute("CREATE TABLE sums (s NUMERIC)")
        db.execute(f"{'INSERT INTO sums' if CONTROL else 'CREATE TABLE sums AS'} SELECT sum(kwh) AS s FROM readings")
        given = ask(db, "WITH RECURSIVE w (n, s) AS (SELECT 1, s FROM sums UNION ALL SELECT n + 1, s / 1000 FROM w WHERE n < 3) SELECT (s * s)::float8 FROM w WHERE n = 3")
        demand(given in (None, [(9.759376e-12,)]), f"the square of 0.000003124 is {given}, and 9.759376e-12 in PostgreSQL")
