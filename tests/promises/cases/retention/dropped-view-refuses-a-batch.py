"""P6: a batch that suits its table is not refused for a view that has been dropped."""
from _retention import CONTROL, ago

from lab import Cluster, case, demand


@case
def _():
    with Cluster(3) as c:
        c.sql("CREATE TABLE t (ts TIMESTAMP, wh INT, n INT) WITH (time_column = 'ts', retention = '35 days')")
        c.sql("CREATE MATERIALIZED VIEW v WITH (retention = 'forever') AS SELECT ts::date AS day, sum(wh / n) AS wh FROM t GROUP BY 1")
        c.sql(f"DROP MATERIALIZED VIEW v {'PURGE' if CONTROL else ''}")
        status, reply = c.call("PUT", "/v1/tables/t/batches/p/1", f"ts,wh,n\n{ago(days=0)},1,0\n", content_type="text/csv")
        demand(status == 200, f"the table has no view, but its batch gets {status} {reply}")
