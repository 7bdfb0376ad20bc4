"""P21: a REAL column equals its own value in the USING of a new type, and in a BETWEEN or a list that also has a double.
CONTROL=1 takes 0.5, which a float holds exactly."""
import os

from lab import Cluster, case, demand

V = 0.5 if os.environ.get("CONTROL") else 0.1


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (flag INT, x REAL, top DOUBLE PRECISION)")
        c.sql(f"INSERT INTO t VALUES (0, {V}, 9)")
        c.sql(f"ALTER TABLE t ALTER flag TYPE BOOLEAN USING x = {V}::real")
        tests = ["flag", f"x BETWEEN {V}::real AND top", f"x IN ({V}::real, top)"]
        false = [it for it in tests if c.rows(f"SELECT {it} FROM t") != [[True]]]
        demand(not false, f"these are false: {false}")
