"""D18, sql.md: a view that has been dropped with `PURGE` is gone, also if its table was dropped at the time.

To refuse the statement is fine. CONTROL=1 purges the view before the table is dropped.
"""
from lab import Cluster, case, demand
from _retention import CONTROL, ago, shorten

PURGE = "DROP MATERIALIZED VIEW IF EXISTS totals PURGE"


@case
def _():
    with Cluster(3) as c:
        c.sql("CREATE TABLE t (meter INT, ts TIMESTAMP, wh INT) WITH (time_column = 'ts')")
        c.sql("CREATE MATERIALIZED VIEW totals WITH (retention = 'forever') AS SELECT meter, sum(wh) FROM t GROUP BY 1")
        c.save("t", "p", 1, f"meter,ts,wh\n1,{ago(days=40)},100\n")
        shorten(c, "t", "30 days", left=0)
        CONTROL and c.sql(PURGE)
        c.sql("DROP TABLE t")
        purged = c.ask(PURGE)[0]
        c.sql("UNDROP TABLE t")
        status, reply = c.ask("SELECT * FROM totals")
        demand(purged != 200 or status == 404, f"the view was purged, and is back with {reply.get('rows')}")
