"""P21, P29: a join by USING, a UNION or an EXCEPT with a REAL constant leaves the other values of a REAL column as they are.
CONTROL=1 writes ON, and casts nothing."""
import os

from lab import Cluster, case, demand

CONTROL = os.environ.get("CONTROL")
JOINED = "t LEFT JOIN (VALUES (0.5::real)) v (x) " + ("ON t.x = v.x" if CONTROL else "USING (x)")
OTHERS = "SELECT x FROM t EXCEPT SELECT 0.5" + ("" if CONTROL else "::real")


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (k INT, x REAL)")
        c.sql("INSERT INTO t VALUES (1, 0.1), (2, 0.2), (3, 0.5)")
        c.sql("CREATE TABLE copied (LIKE t)")
        c.sql(f"INSERT INTO copied SELECT k, t.x FROM {JOINED}")
        got = {
            "filter": c.rows(f"SELECT k FROM {JOINED} WHERE t.x = '0.2'"),
            "except": c.rows(f"SELECT count(*) FROM ({OTHERS}) q WHERE x = '0.2'"),
            "copy": c.rows("SELECT count(*) FROM t JOIN copied ON t.x = copied.x"),
        }
        c.sql(f"CREATE TABLE wanted AS {OTHERS}")
        c.sql("DELETE FROM t WHERE x NOT IN (SELECT x FROM wanted)")
        got["left by the DELETE"] = c.rows("SELECT k FROM t ORDER BY k")
        demand(got == {"filter": [[2]], "except": [[1]], "copy": [[3]], "left by the DELETE": [[1], [2]]}, f"{got}")
