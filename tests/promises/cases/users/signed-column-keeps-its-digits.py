"""P21: as in PostgreSQL, a column that CREATE TABLE AS computes by a plus sign rounds no later row."""
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (p DECIMAL(5,1))")
        c.sql("CREATE TABLE u AS SELECT +p AS p FROM t")
        [[stored]] = c.rows("INSERT INTO u VALUES (1.2345) RETURNING p")
        demand(float(stored) == 1.2345, f"1.2345 is stored as {stored}")
