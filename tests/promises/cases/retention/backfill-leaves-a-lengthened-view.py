"""P64, P1: a view that is kept for ever keeps the old rows of a batch that is saved after its retention was lengthened."""
from _retention import CONTROL, ago, await_rows, shorten

from lab import Cluster, case, demand


@case
def _():
    with Cluster(3) as c:
        c.sql("CREATE TABLE t (ts TIMESTAMP, wh INT) WITH (time_column = 'ts')")
        c.sql("CREATE MATERIALIZED VIEW v WITH (retention = 'forever') AS SELECT ts::date AS day, sum(wh) AS wh FROM t GROUP BY 1")
        for days in (200, 60, 1):
            c.save("t", "p", days, f"ts,wh\n{ago(days=days)},{days}\n")
        shorten(c, "t", "50 days", left=1)
        if not CONTROL:
            c.sql("ALTER MATERIALIZED VIEW v SET (retention = '100 days')")
            await_rows(c, "SELECT count(*) FROM v WHERE wh = 200", [[0]])
            c.sql("ALTER MATERIALIZED VIEW v SET (retention = 'forever')")
        backfill = "ts,wh\n" + "".join(f"{ago(days=days)},{days}\n" for days in (300, 150, 40))
        print(c.call("PUT", "/v1/tables/t/batches/p/300", backfill, content_type="text/csv"))
        before = c.rows("SELECT wh FROM v ORDER BY day")
        shorten(c, "t", "30 days", left=1)
        after = c.rows("SELECT wh FROM v ORDER BY day")
        demand(after == before, f"the view, which is kept for ever, had {before}, and has {after} now that a batch has expired from its table")
