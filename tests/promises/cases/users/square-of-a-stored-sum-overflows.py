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
        db.execute("INSERT INTO readings VALUES (198000000001)")
        db.execute(f"CREATE {'VIEW' if CONTROL else 'TABLE'} later AS SELECT sum(wh) AS wh FROM readings")
        demand(works(db, "SELECT sum(2 * (wh - 1) * wh) FROM later") == [(4 * 10**11 * (2 * 10**11 + 1),)], "a sum of products is wrong")
        if not CONTROL:
            db.execute("CREATE MATERIALIZED VIEW squares AS SELECT sum(wh * wh) FROM later")
            demand(works(db, "SELECT * FROM squares") == [((2 * 10**11 + 1) ** 2,)], "a view's sum of squares is wrong")
