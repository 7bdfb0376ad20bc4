"""P64, P28: a transaction whose rows expire into a view before its `COMMIT` fails with 40001, and leaves no row there twice.

In a keyed table it moves one reading to a later time, and deletes another. CONTROL=1 commits before the rows expire.
"""
import psycopg

from lab import Cluster, case, demand
from _retention import CONTROL, ago, shorten


@case
def _():
    with Cluster(3) as c, c.pg() as pg:
        c.sql("CREATE TABLE t (meter INT, ts TIMESTAMP, wh INT, PRIMARY KEY (meter, ts)) WITH (time_column = 'ts')")
        c.sql("CREATE MATERIALIZED VIEW totals WITH (retention = 'forever') AS SELECT meter, sum(wh) AS wh FROM t GROUP BY 1")
        c.save("t", "p", 1, f"meter,ts,wh\n1,{ago(days=40)},100\n2,{ago(days=40)},7\n")
        pg.execute("BEGIN")
        assert pg.execute("UPDATE t SET ts = now() WHERE meter = 1").rowcount == 1
        assert pg.execute("DELETE FROM t WHERE meter = 2").rowcount == 1
        CONTROL and pg.execute("COMMIT")
        shorten(c, "t", "30 days", left=int(CONTROL))
        try:
            pg.execute("COMMIT")
            due = [[1, 100]]
        except psycopg.errors.SerializationFailure:
            due = [[1, 100], [2, 7]]
        rows = c.rows("SELECT * FROM totals ORDER BY 1")
        demand(rows == due, f"the view has {rows}, not {due}")
