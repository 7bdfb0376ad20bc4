"""P21: an untyped number that first meets the mean of decimals is a decimal in its other places."""
from decimal import Decimal

from _users import CONTROL, works
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        db = c.pg()
        db.execute("CREATE TABLE t (k DECIMAL(10,3)); INSERT INTO t VALUES (5)")
        found = works(db, "SELECT avg(k) > %(x)s, %(x)s + 0.2 = 0.3 FROM t", {"x": Decimal("0.1") if CONTROL else "0.1"})
        demand(found == [(True, True)], f"the answer is {found}, where PostgreSQL has true twice")
