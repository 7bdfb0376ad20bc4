"""P35, P33: a row that is committed together with a longer retention counts, unless the commit is refused.

CONTROL=1 lets nothing expire while the transaction is open.
"""
import psycopg
from _retention import CONTROL, ago, await_rows
from lab import Cluster, case, demand


@case
def _():
    with Cluster(3) as c, c.pg() as db:
        c.sql("CREATE TABLE t (n INT, ts TIMESTAMP) WITH (time_column = 'ts', retention = '30 days', expiry = 'row')")
        db.execute("BEGIN; ALTER TABLE t SET (retention = '10 years')")
        db.execute(f"INSERT INTO t VALUES (1, '{ago(days=40)}'), (2, '{ago(days=1)}')")
        if not CONTROL:
            c.save("t", "p", 1, f"n,ts\n0,{ago(days=31)}\n0,{ago(days=1)}\n")
            await_rows(c, "SELECT count(*) FROM t", [[1]])
        try:
            db.execute("COMMIT")
        except psycopg.Error as error:
            assert not CONTROL, error
            return
        rows = c.rows("SELECT n FROM t WHERE n > 0 ORDER BY 1")
        demand(rows == [[1], [2]], f"the rows 1 and 2 were committed under a retention of 10 years, and the table has {rows}")
