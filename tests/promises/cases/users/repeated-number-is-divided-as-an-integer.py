"""P21: a parameter that is sent as text without a type has one type in all its places, also if it is no time."""
from decimal import Decimal

from _users import CONTROL, is_taken, works
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        db = c.pg()
        db.execute("CREATE TABLE bills (id INT PRIMARY KEY, total DECIMAL(8,2), monthly DECIMAL(8,2))")
        db.execute("INSERT INTO bills VALUES (1, 30, NULL), (2, 0, NULL)")
        values = {"total": Decimal("30.00") if CONTROL else "30"}
        update = "UPDATE bills SET monthly = %(total)s / 12 WHERE total = %(total)s"
        upsert = "INSERT INTO bills (id, total) VALUES (2, %(total)s) ON CONFLICT (id) DO UPDATE SET monthly = %(total)s / 12"
        if is_taken(db, update, values) and is_taken(db, upsert, values):
            found = works(db, "SELECT monthly FROM bills")
            demand(found == [(Decimal("2.50"),)] * 2, f"the table has {found}, where PostgreSQL has 2.50 twice")
