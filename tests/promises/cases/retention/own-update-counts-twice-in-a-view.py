"""P37, P64: a transaction sees its own corrections in a view that outlives its rows, or is refused, also once those rows have expired.

It updates one row and deletes another. CONTROL=1 reads the view before the rows expire.
"""
import psycopg

from lab import Cluster, case, demand
from _retention import CONTROL, ago, shorten


@case
def _():
    with Cluster(3) as c, c.pg() as pg:
        c.sql("CREATE TABLE t (meter INT, ts TIMESTAMP, wh INT) WITH (time_column = 'ts')")
        c.sql("CREATE MATERIALIZED VIEW totals WITH (retention = 'forever') AS SELECT meter, sum(wh) AS wh FROM t GROUP BY 1")
        c.save("t", "p", 1, f"meter,ts,wh\n1,{ago(days=40)},100\n2,{ago(days=40)},7\n")
        pg.execute("BEGIN")
        assert pg.execute("UPDATE t SET wh = 101 WHERE meter = 1").rowcount == 1
        assert pg.execute("DELETE FROM t WHERE meter = 2").rowcount == 1
        CONTROL or shorten(c, "t", "30 days", left=0)
        try:
            rows = pg.execute("SELECT * FROM totals ORDER BY 1").fetchall()
        except psycopg.errors.SerializationFailure:
            return
        finally:
            pg.execute("ROLLBACK")
        demand(rows == [(1, 101)], f"the transaction sees {rows} in the view, not [(1, 101)]")
