"""P21: two conversions of a TIMESTAMP column give PostgreSQL's time, or are refused. CONTROL=1 makes UTC the first zone."""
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
        db.execute("CREATE TABLE t (ts TIMESTAMP)")
        db.execute("INSERT INTO t VALUES ('2026-07-01 12:00')")
        pairs = [("UTC", "Europe/Zurich", "14:00")] if CONTROL else [("Europe/Zurich", "UTC", "10:00"), ("Europe/Zurich", "America/New_York", "06:00")]
        wrong = [f"from {one} to {other} is {given[0][0]} for {right}" for one, other, right in pairs
                 if (given := ask(db, f"SELECT to_char(ts AT TIME ZONE '{one}' AT TIME ZONE '{other}', 'HH24:MI') FROM t")) not in (None, [(right,)])]
        demand(not wrong, f"12:00 {', and '.join(wrong)}")
