"""D28: a view that is too costly to plan is refused, also beside a user's view named restored_meters.

CONTROL=1 gives that another name.
"""
from _backups import CONTROL
from lab import Cluster, case, demand

SUMS = ", ".join(f"sum(CASE WHEN n + {i} > 9 THEN n * {i} ELSE n - {i} END) AS s{i}" for i in range(500))


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (n INT)")
        c.sql(f"CREATE VIEW {'mended' if CONTROL else 'restored'}_meters AS SELECT * FROM t")
        status, _ = c.ask(f"CREATE MATERIALIZED VIEW v AS SELECT {SUMS} FROM t")
        demand(status == 413, f"the costly view gets a {status}")
