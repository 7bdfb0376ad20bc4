"""P21, P29: where a REAL column is compared with a REAL constant, its own values are given out and stay as they are.
CONTROL=1 leaves the last change of type out."""
import os

from lab import Cluster, case, demand

R = "0.1::real"
TWIN = 0.1000000001
ANSWERS = {
    f"SELECT x FROM t UNION SELECT {R}": [0.1, TWIN, 0.2],
    f"SELECT {R} UNION SELECT x FROM t": [0.1, TWIN, 0.2],
    f"SELECT x FROM t UNION SELECT 0.5::real UNION SELECT {R} UNION SELECT '0.5'": [0.1, TWIN, 0.2, 0.5],
    f"SELECT x FROM (SELECT x, k FROM t UNION SELECT {R}, '1') q": [0.1, 0.1, TWIN, 0.2],
    f"SELECT x FROM t INTERSECT SELECT {R}": [0.1, TWIN],
    f"SELECT x FROM t EXCEPT SELECT {R}": [0.2],
    "SELECT x FROM t JOIN (VALUES (0.2::real)) v (x) USING (x)": [0.2],
    "SELECT x FROM t NATURAL JOIN (VALUES (0.2::real)) v (x) JOIN t u USING (x)": [0.2],
    "SELECT t.x FROM (VALUES (0.2::real)) v (x) JOIN t USING (x)": [0.2],
    f"SELECT x FROM t FULL JOIN (VALUES ({R})) v (x) USING (x)": [0.1, 0.1, TWIN, 0.2],
    "SELECT x FROM t WHERE x IN (SELECT 0.2::real)": [0.2],
    f"SELECT max(nullif(x, {R})) FROM t": [0.2],
    f"SELECT x FROM t WHERE x NOT IN ({R}, 9::float8)": [0.2],
    "SELECT x FROM t WHERE x NOT BETWEEN 0.2::real AND 9::float8": [0.1, 0.1, TWIN],
}


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (k INT, x REAL, flag INT)")
        c.sql(f"INSERT INTO t (k, x) VALUES (1, 0.1), (2, 0.1), (3, {TWIN}), (4, 0.2)")
        for query, right in ANSWERS.items():
            given = sorted(x for x, in c.rows(query))
            demand(given == right, f"{query} gives {given}")
        c.sql("ALTER TABLE t ALTER flag TYPE BOOLEAN USING x = 0.2::real")
        os.environ.get("CONTROL") or c.sql("ALTER TABLE t ALTER x TYPE DOUBLE PRECISION")
        flagged = c.rows("SELECT k, x FROM t WHERE flag")
        demand(flagged == [[4, 0.2]], f"the fill now holds for {flagged}")
