"""P21: a key of grouping sets that comes to a constant, or to another key, gives PostgreSQL's rows or is refused."""
from lab import case
from _sql import database


@case
def _():
    with database() as db:
        db.gives("SELECT coalesce(1, meter) + 1, count(*) FROM meters GROUP BY ROLLUP (coalesce(1, meter))", [(2, 3), (2, 3)], may_refuse=True,
                 control="SELECT 2, count(*) FROM meters GROUP BY GROUPING SETS ((), ())")
        db.gives("SELECT coalesce(feeder), feeder FROM meters GROUP BY GROUPING SETS (coalesce(feeder), feeder)",
                 [(1, None), (2, None), (None, 1), (None, 2)], may_refuse=True,
                 control="SELECT feeder + 0, feeder FROM meters GROUP BY GROUPING SETS (feeder + 0, feeder)")
