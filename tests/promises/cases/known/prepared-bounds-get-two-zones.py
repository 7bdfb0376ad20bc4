"""P21: a prepared statement gives PostgreSQL's values, or an error. PostgreSQL 15 reads all its time constants in the zone in which it is prepared.

CONTROL=1 groups by position.
"""
import psycopg

from lab import Cluster, case, demand
from _known import CONTROL

BIN = "date_bin('7 days', ts, '2026-01-01')"
QUERY = f"SELECT {BIN}, count(*) FROM t WHERE ts >= timestamptz '2026-01-02' AND ts < '2026-01-03' GROUP BY {1 if CONTROL else BIN}"


@case
def _():
    with Cluster(1) as c, c.pg() as session:
        session.execute("CREATE TABLE t (ts TIMESTAMPTZ)")
        session.execute("INSERT INTO t SELECT timestamptz '2026-01-01 00:00Z' + n * interval '1 hour' FROM generate_series(0, 71) n")
        assert session.execute(QUERY, prepare=True).fetchone()[1] == 24
        session.execute("SET TIME ZONE 'Asia/Tokyo'")
        try:
            (_, count), = session.execute(QUERY, prepare=True).fetchall()
        except psycopg.Error:
            return
        demand(count == 24, f"the same prepared statement now finds {count} hours in a day, and in PostgreSQL 24")
