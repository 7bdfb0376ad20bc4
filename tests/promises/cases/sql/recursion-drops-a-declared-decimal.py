"""P21: a recursion's column that both terms cast to a DECIMAL keeps that type's digits.

CONTROL=1 subtracts, and does not divide.
"""
import os
from decimal import Decimal

from lab import Cluster, case, demand


@case
def _():
    half = "500.061728394506172839"
    step = f"x - {half}" if os.environ.get("CONTROL") else "x / 2"
    with Cluster(1) as c:
        terms = f"SELECT 0, 1000.123456789012345678::DECIMAL(38,18) UNION ALL SELECT i + 1, ({step})::DECIMAL(38,18) FROM r WHERE i < 1"
        [value] = c.pg().execute(f"WITH RECURSIVE r(i, x) AS ({terms}) SELECT x FROM r WHERE i = 1").fetchone()
        demand(value == Decimal(half), f"the answer is {value!r}, not {half}")
