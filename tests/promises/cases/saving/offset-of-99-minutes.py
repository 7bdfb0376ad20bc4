"""P6: a time whose offset is none is refused, and not saved as some other time."""
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (ts TIMESTAMP)")
        status, _ = c.call("PUT", "/v1/tables/t/batches/p/1", "ts\n2026-01-01 10:00:00+05:99\n", content_type="text/csv")
        demand(status == 400, f"it gets {status}, and the table has {c.rows('SELECT ts FROM t')}")
