"""P21: within ANY and ALL of an array, a record's NULL is its greatest value, as in PostgreSQL. CONTROL=1 has 3 in its place."""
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
        item = "3" if CONTROL else "NULL::int"
        given = ask(c.pg(), f"SELECT (1, 2) < ANY (ARRAY[(1, {item})]), (1, 2) > ALL (ARRAY[(1, {item})])")
        demand(given in (None, [(True, False)]), f"they give {given}, and PostgreSQL true and false")
