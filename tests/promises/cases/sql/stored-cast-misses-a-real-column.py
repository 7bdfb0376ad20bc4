"""P21: a cast to REAL that CREATE TABLE AS has stored equals a REAL column's value. CONTROL=1 reads it from a view."""
import os

from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE b (r REAL)")
        c.sql("INSERT INTO b VALUES (0.3)")
        c.sql(f"CREATE {'VIEW' if os.environ.get('CONTROL') else 'TABLE'} v AS SELECT 0.3::real AS r")
        demand(c.rows("SELECT count(*) FROM v JOIN b USING (r)") == [[1]], "the join is empty")
