"""P21: a subquery with LIMIT 1 OFFSET 1 gives each outer row one match, also where its rows tie in their order.

CONTROL=1 leaves the ties out.
"""
import os

from _sql import database
from lab import case


@case
def _():
    with database() as db:
        db.must("CREATE TABLE steps (k INT)")
        steps = []
        for more in ([1, 2, 3, 4],) if os.environ.get("CONTROL") else ([1, 1], [1, 2, 2], [2, 3], [3, 3, 3, 4, 4]):
            steps += more
            db.must("INSERT INTO steps VALUES " + ", ".join(f"({k})" for k in more))
            second = "SELECT k FROM steps WHERE k <= id ORDER BY k DESC LIMIT 1 OFFSET 1"
            expected = [(row, [None, None, *(k for k in steps if k <= row)][-2]) for row in range(1, 6)]
            db.gives(f"SELECT id, ({second}) FROM readings", expected, may_refuse=True)
            db.gives(f"SELECT id, k FROM readings LEFT JOIN LATERAL ({second}) s ON true", expected, may_refuse=True)
