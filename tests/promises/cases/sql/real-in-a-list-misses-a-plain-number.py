"""P21: a REAL column is found by each number of a list in which one is a REAL. CONTROL=1 casts them all."""
import os

from lab import Cluster, case, demand

CAST = "::real" if os.environ.get("CONTROL") else ""
CONDITIONS = [f"x IN (0.5::real, 0.3{CAST})", f"x = ANY (ARRAY[0.5::real, 0.3{CAST}])", f"x BETWEEN 0::real AND '0.3'{CAST} OR x = 0.5"]


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (x REAL)")
        c.sql("INSERT INTO t VALUES (0.3), (0.5)")
        counts = {where: c.rows(f"SELECT count(*) FROM t WHERE {where}")[0][0] for where in CONDITIONS}
        demand(set(counts.values()) == {2}, f"{counts}, where PostgreSQL counts 2")
