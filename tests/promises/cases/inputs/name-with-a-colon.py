"""P21: a column named "meter:1" is not taken for the second `meter` of a subquery's *."""
from _inputs import database
from lab import case


@case
def _():
    with database() as db:
        query = """WITH seen AS (SELECT meter FROM readings GROUP BY 1), known AS (SELECT meter AS "{0}" FROM meters GROUP BY 1)
                   SELECT s.meter FROM seen s WHERE EXISTS (SELECT * FROM seen a, seen b, known k WHERE k."{0}" = s.meter AND b.meter = 3)"""
        db.gives(query.format("meter:1"), [(1,), (2,)], control=query.format("listed"), may_refuse=True)
        query = """SELECT q."{0}" FROM (SELECT * FROM (SELECT 1 AS meter) a, (SELECT 2 AS meter) b, (SELECT 3 AS "{0}") c) q"""
        db.gives(query.format("meter:1"), [(3,)], control=query.format("listed"), may_refuse=True)
