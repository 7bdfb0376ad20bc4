"""P21, D3: a quoted text in SET search_path is one schema's name, as in PostgreSQL. CONTROL=1 has no comma in that name."""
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
        db, schema = c.pg(), "north east" if CONTROL else "north, east"
        db.execute("CREATE SCHEMA north")
        db.execute("CREATE TABLE north.bills AS SELECT 'north' AS region")
        if ask(db, f'CREATE SCHEMA "{schema}"') is not None:
            db.execute(f"""CREATE TABLE "{schema}".bills AS SELECT '{schema}' AS region""")
        is_set = ask(db, f"SET search_path = '{schema}'") is not None
        given = ask(db, "SELECT region FROM bills")
        demand(not is_set or given in (None, [(schema,)]), f"with the path '{schema}', a bare name reads the bills of {given}")
