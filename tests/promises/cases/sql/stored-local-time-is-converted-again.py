"""P21: a wall-clock time that CREATE TABLE AS has stored means what it meant in the query, or something is refused. CONTROL=1 makes a view of it."""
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
        db.execute("CREATE TABLE t (ts TIMESTAMPTZ)")
        db.execute("INSERT INTO t VALUES ('2026-07-01 10:00+00')")
        ask(db, f"CREATE {'VIEW' if CONTROL else 'TABLE'} model AS SELECT ts AT TIME ZONE 'Europe/Zurich' AS local_time FROM t")
        back = ask(db, "SELECT to_char(local_time AT TIME ZONE 'Europe/Zurich', 'HH24:MI') FROM model")
        db.execute("SET TIME ZONE 'Europe/Zurich'")
        hour = ask(db, "SELECT extract(hour FROM local_time)::int FROM model")
        demand(back in (None, [("10:00",)]) and hour in (None, [(12,)]), f"12:00 in Zurich is {back} in UTC, and has the hour {hour} for a session in Zurich")
