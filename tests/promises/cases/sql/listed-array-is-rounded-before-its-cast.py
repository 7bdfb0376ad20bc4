"""P21: the cast of an ARRAY[…] goes to each item before they share a type, whatever that cast is. CONTROL=1 casts the items."""
from decimal import Decimal

from cases.sql._sql import database
from lab import case


@case
def _():
    with database() as db:
        db.must("CREATE TABLE t (id BIGINT, total DECIMAL(20,2), share FLOAT8, day DATE, ts TIMESTAMPTZ)")
        db.must("INSERT INTO t VALUES (9007199254740993, 12345678901234.56, 2, '2026-01-01', '2026-01-01 10:00+00')")
        for one, other, to, due in [("total", "share", "numeric(20,2)", Decimal("12345678901234.56")), ("id", "share", "bigint", 9007199254740993),
                                    ("id", "share", "text", "9007199254740993"), ("day", "ts", "text", "2026-01-01")]:
            db.gives(f"SELECT (ARRAY[{one}, {other}]::{to}[])[1] FROM t", [(due,)],
                     control=f"SELECT (ARRAY[{one}::{to}, {other}::{to}])[1] FROM t", may_refuse=True)
