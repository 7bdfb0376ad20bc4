"""P32: once an erasure is done, no open cursor's sort keeps the erased meter's rows, though they had expired before the DELETE.

CONTROL=1 lets no row expire.
"""
import psycopg

from lab import Cluster, case, demand, until
from _retention import CONTROL, ago, await_rows


@case
def _():
    with Cluster(3, erase_within_ms=6000) as c:
        c.sql("CREATE TABLE t (meter INT, n BIGINT, ts TIMESTAMP) WITH (time_column = 'ts')")
        c.sql(f"INSERT INTO t SELECT 7, n, TIMESTAMP '{ago(days=60)}' FROM generate_series(1, 500000) AS n")
        c.sql(f"INSERT INTO t VALUES (8, 0, '{ago(days=1)}')")
        with c.pg() as session:
            session.execute("BEGIN")
            session.execute("DECLARE unread CURSOR FOR SELECT meter, n FROM t ORDER BY n")
            session.execute("FETCH 1 FROM unread")
            if not CONTROL:
                c.sql("ALTER TABLE t SET (retention = '30 days')")
                await_rows(c, "SELECT count(*) FROM t", [[1]])
            c.sql("DELETE FROM t WHERE meter = 7")
            assert until(lambda: c.rows("SELECT done FROM system.erasures") == [[True]], 60), "the erasure never ends"
            try:
                rest = session.execute("FETCH ALL FROM unread").fetchall()
            except psycopg.Error:
                rest = []
            session.execute("ROLLBACK")
            demand(not rest, f"after the erasure is done, the cursor gives {len(rest)} rows of the erased meter")
