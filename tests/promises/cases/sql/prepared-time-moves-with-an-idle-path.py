"""P21: a prepared time keeps its zone if the search path gains only a schema that does not exist, as in PostgreSQL 15.
CONTROL=1 leaves the path alone."""
import os

from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c, c.pg() as db:
        db.execute("CREATE TABLE t AS SELECT 1 AS n")
        db.execute("PREPARE p AS SELECT (TIMESTAMPTZ '2026-01-01 00:00' AT TIME ZONE 'UTC')::text FROM t")
        db.execute("SET TIME ZONE 'Asia/Tokyo'")
        os.environ.get("CONTROL") or db.execute("SET search_path = absent, public")
        found = db.execute("EXECUTE p").fetchone()[0]
        demand(found == "2026-01-01 00:00:00", f"midnight in UTC has become {found}")
