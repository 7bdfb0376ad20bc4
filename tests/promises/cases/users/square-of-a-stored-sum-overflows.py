"""P21: a sum that CREATE TABLE AS has stored can be squared, as it can in a view."""
from _users import CONTROL, works
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        db = c.pg()
        db.execute("CREATE TABLE readings (wh BIGINT); INSERT INTO readings VALUES (2000000000)")
        db.execute(f"CREATE {'VIEW' if CONTROL else 'TABLE'} totals AS SELECT sum(wh) AS wh FROM readings")
        demand(works(db, "SELECT wh * wh FROM totals") == [(4 * 10**18,)], "the square of the sum is wrong")
