"""P21: ANY and ALL compare an instant with each wall-clock time of a subquery, also in spring's skipped hour. CONTROL=1 takes the day after."""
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
        db, day = c.pg(), "2026-03-30" if CONTROL else "2026-03-29"
        db.execute("CREATE TABLE t (ts TIMESTAMPTZ)")
        db.execute(f"INSERT INTO t VALUES ('{day} 03:15+02')")
        db.execute("SET TIME ZONE 'Europe/Zurich'")
        one, other = f"TIMESTAMP '{day} 02:30'", f"TIMESTAMP '{day} 03:00'"
        right = ask(db, f"SELECT ts > {one} AND ts > {other}, ts > {one} OR ts > {other} FROM t")
        times = f"(SELECT w FROM (VALUES ({one}), ({other})) v (w))"
        given = ask(db, f"SELECT ts > ALL {times}, ts > ANY {times} FROM t")
        demand(given in (None, right), f"ALL and ANY give {given}, where PostgreSQL and the comparisons one by one give {right}")
