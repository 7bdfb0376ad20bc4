"""P21: two output columns with one value are two keys of grouping sets, or are refused."""
from lab import case
from _sql import database


@case
def _():
    with database() as db:
        db.gives("SELECT feeder AS a, feeder AS b FROM meters GROUP BY GROUPING SETS (a, b)", [(1, None), (2, None), (None, 1), (None, 2)], may_refuse=True)
