"""P6: a batch within the limit of size is not refused because a view's expression makes long texts of its rows."""
# Nightly: it takes longer than a few seconds.
from _retention import CONTROL

from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        options = "" if CONTROL else "WITH (retention = 'forever')"
        c.sql("CREATE TABLE t (ts TIMESTAMP, s TEXT) WITH (time_column = 'ts')")
        c.sql(f"CREATE MATERIALIZED VIEW v {options} AS SELECT length(repeat(s, 200)) AS k, count(*) FROM t GROUP BY 1")
        body = "ts,s\n" + "".join(f"2026-01-01,meter-{n}\n" for n in range(900_000))
        status, reply = c.call("PUT", "/v1/tables/t/batches/p/1", body, content_type="text/csv")
        demand(status == 200, f"a batch of {len(body) >> 20} MiB gets {status} {reply}")
