"""B3, P14, P23: an estimate states its bound through a barrier view, also if the view's condition computes a number.

CONTROL=1 only compares the column.
"""
from cases.reads._reads import CONTROL
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE readings AS SELECT i % 3 AS district, i AS meter, i AS wh FROM generate_series(1, 100) i")
        select = f"SELECT district, approx_count_distinct(meter) AS meters FROM readings WHERE {'wh' if CONTROL else 'wh * 4'} > 10 GROUP BY 1"
        c.sql(f"CREATE VIEW own WITH (security_barrier) AS {select}")
        through, plain = (c.sql(sql)["columns"][1]["bound"] for sql in ("SELECT * FROM own", select))
        demand(through == plain, f"the view states {through}, and its text {plain}")
