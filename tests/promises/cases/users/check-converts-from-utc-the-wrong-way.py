"""A CHECK with `ts AT TIME ZONE 'UTC' AT TIME ZONE z` is refused like a query, or judges rows as PostgreSQL does.

CONTROL=1 leaves out the first conversion.
"""
import os

from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        local = "ts AT TIME ZONE 'Europe/Berlin'" if os.environ.get("CONTROL") else "ts AT TIME ZONE 'UTC' AT TIME ZONE 'Europe/Berlin'"
        if c.ask(f"CREATE TABLE t (ts TIMESTAMP CHECK (extract(hour FROM {local}) = 0))")[0] == 200:
            midnight, two = (c.ask(f"INSERT INTO t VALUES ('{it}')")[0] for it in ("2026-01-04 23:00", "2026-01-05 01:00"))
            demand((midnight, two) == (200, 400), f"a CHECK for Berlin's midnight gives {midnight} for that, and {two} for 02:00")
