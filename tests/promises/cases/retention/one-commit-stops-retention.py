"""P33: rows expire under a view with approx_quantile also if an ALTER TABLE has rewritten a large group in one commit.

CONTROL=1 adds the column without a default.
"""
# Nightly: it takes longer than a few seconds.
from lab import Cluster, case, demand, until
from _retention import CONTROL, ago

ROWS, PART = 4_000_000, 500_000


@case
def _():
    with Cluster(3, memory_bytes=1 << 28) as c:
        c.sql("CREATE TABLE t (ts TIMESTAMP, voltage DOUBLE PRECISION) WITH (time_column = 'ts')")
        c.sql("CREATE MATERIALIZED VIEW v WITH (retention = 'forever') AS SELECT ts::date, approx_quantile(voltage, 0.5) FROM t GROUP BY 1")
        for first in range(0, ROWS, PART):
            c.sql(f"INSERT INTO t SELECT TIMESTAMP '{ago(days=60).date()}', sqrt(n) FROM generate_series({first}, {first + PART - 1}) AS n")
        c.sql("ALTER TABLE t ADD COLUMN quality INT" + " DEFAULT 1" * (not CONTROL))
        c.sql("ALTER TABLE t SET (retention = '30 days')")
        left, stalls = lambda: c.rows("SELECT count(*) FROM t")[0][0], lambda: [it for it in c.state()["problems"] if "do not expire" in it]
        until(lambda: not left() or stalls(), 75)
        demand(not left(), f"{left()} rows outlast the retention, while the view answers {c.rows('SELECT * FROM v')}: {stalls()}")
