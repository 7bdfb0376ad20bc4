"""P21: an aggregate makes one group of the rows even from a window that is not used, or is refused."""
from lab import case
from _sql import database


@case
def _():
    with database() as db:
        db.gives("SELECT 1 FROM meters WINDOW w AS (ORDER BY count(*))", [(1,)], may_refuse=True)
