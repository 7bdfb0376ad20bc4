"""P21: a number without a type keeps its digits in a BIGINT or a DECIMAL, also if its parameter goes into a double too.

CONTROL=1 sends it as two parameters.
"""
from _users import CONTROL, works
from lab import Cluster, case, demand

WRITES = [
    ("UPDATE t SET b = %(v)s::bigint, f = %(w)s RETURNING b", "1234567890123456789"),
    ("INSERT INTO t (d, f) VALUES (%(v)s::numeric, %(w)s::float8) RETURNING d", "12345678901234.567891"),
    ("UPDATE t SET d = %(v)s, f = %(w)s RETURNING d", "12345678901234.567891"),
]


@case
def _():
    with Cluster(1) as c:
        db, wrong = c.pg(), []
        db.execute("CREATE TABLE t (b BIGINT, d DECIMAL(30,6), f DOUBLE PRECISION); INSERT INTO t VALUES (1, 1, 1)")
        for sql, sent in WRITES:
            stored = works(db, sql if CONTROL else sql.replace("(w)", "(v)"), {"v": sent, "w": sent})[0][0]
            if str(stored) != sent:
                wrong.append(f"{sent} is stored as {stored}")
        demand(not wrong, "; ".join(wrong))
