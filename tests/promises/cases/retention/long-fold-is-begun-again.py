"""P33: a fold that takes minutes ends, is named in `problems` meanwhile, and holds up no other table's expiry or erasure.

CONTROL=1 gives the table a tenth of the rows.
"""
# Nightly: it takes longer than a few seconds.
import time

from lab import Cluster, case, demand, until
from _retention import CONTROL, ago

PART = 500_000
ROWS = PART if CONTROL else 10 * PART


@case
def _():
    with Cluster(3, memory_bytes=1 << 28, erase_within_ms=6000) as c:
        for table, views, rows in [("t", 3, ROWS), ("small", 1, PART)]:
            c.sql(f"CREATE TABLE {table} (ts TIMESTAMP, n BIGINT, voltage DOUBLE PRECISION) WITH (time_column = 'ts')")
            for nth in range(views):
                c.sql(f"CREATE MATERIALIZED VIEW {table}_{nth} WITH (retention = 'forever') AS SELECT ts::date, count(*) AS rows, "
                      f"approx_quantile(voltage + {nth}, 0.5), approx_top_k(n, 3) FROM {table} GROUP BY 1")
            for first in range(0, rows, PART):
                c.sql(f"INSERT INTO {table} SELECT TIMESTAMP '{ago(days=60).date()}', n, sqrt(n) FROM generate_series({first}, {first + PART - 1}) AS n")

        def left(table):
            return c.rows(f"SELECT count(*) FROM {table}")[0][0]

        c.sql("ALTER TABLE t SET (retention = '30 days')")
        began, named = time.monotonic(), set()
        c.sql("DELETE FROM small WHERE n >= 10")
        c.sql("ALTER TABLE small SET (retention = '30 days')")
        demand(until(lambda: not left("small") and c.rows("SELECT bool_and(done) FROM system.erasures") == [[True]], 40), "the other table is held up")
        while left("t") and time.monotonic() - began < 600:
            named.update(it for it in c.state()["problems"] if '"t"' in it)
            demand(named or time.monotonic() - began < 75, "after 75 s the rows have not expired, and `problems` does not say so")
            time.sleep(1)
        print(f"the fold took {time.monotonic() - began:.0f} s: {sorted(named)[:1]}")
        demand(not left("t"), f"the rows have not expired after 600 s: {named}")
        demand(all(c.rows(f"SELECT rows FROM t_{nth}") == [[ROWS]] for nth in range(3)), "a view lacks rows")
