"""P21: a double without a type keeps its value, also if its parameter stands twice. node-postgres sends every number so."""
from _users import CONTROL, works
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        db = c.pg()
        db.execute("CREATE TABLE t (k INT PRIMARY KEY, f DOUBLE PRECISION); INSERT INTO t VALUES (1, 1)")
        again = "excluded.f" if CONTROL else "%(f)s"
        for sent in ("6.123233995736766e-27", "3.4028234663852886e+38"):
            works(db, f"INSERT INTO t VALUES (1, %(f)s) ON CONFLICT (k) DO UPDATE SET f = {again}", {"f": sent})
            [(stored,)] = works(db, "SELECT f FROM t")
            demand(stored == float(sent), f"the upsert of {sent} was confirmed, and has stored {stored}")
