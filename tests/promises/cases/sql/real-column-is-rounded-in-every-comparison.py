"""P21: a REAL column equals the REAL that it was given in every form of comparison. CONTROL=1 takes 0.5, which a float holds exactly."""
import os
import re

from lab import Cluster, case, demand

VALUE = 0.5 if os.environ.get("CONTROL") else 0.1
ONE_ROW = ["t WHERE x BETWEEN R AND R", "t WHERE R IN (x, 7)", "t WHERE x IN (SELECT R)", "t WHERE x = ANY (ARRAY[R, 7])", "t WHERE R = ANY (ARRAY[x] || ARRAY[x])",
           "t WHERE (x, k) = (R, 1)", "t WHERE CASE x WHEN R THEN true END", "t WHERE nullif(x, R) IS NULL", "t WHERE x = x::real", "t WHERE (SELECT min(x) FROM t) = R",
           "t WHERE EXISTS (SELECT 1 FROM t AS u WHERE u.k = t.k AND t.x = R)", "t JOIN (VALUES (R)) v (y) ON x = y", "t JOIN (VALUES (R)) v (x) USING (x)",
           "(SELECT x FROM t UNION SELECT R) q", "(SELECT x FROM t INTERSECT SELECT R) q", "(SELECT x = R AS same FROM t GROUP BY ROLLUP (x = R)) q WHERE same"]


@case
def _():
    def check(when):
        counts = {it: db.execute(re.sub(r"\bR\b", f"{VALUE}::real", f"SELECT count(*) FROM {it}")).fetchone()[0] for it in ONE_ROW}
        demand(set(counts.values()) == {1}, f"{when}: {[it for it in counts.items() if it[1] != 1]}")

    with Cluster(1) as c, c.pg() as db:
        with db.transaction():
            db.execute("CREATE TABLE t (k INT, x REAL)")
            same = db.execute(f"INSERT INTO t VALUES (1, {VALUE}) RETURNING x = {VALUE}::real").fetchall()
            demand(same == [(True,)], f"RETURNING gives {same}")
            check("in its transaction")
        check("after the commit")
        with db.transaction():
            db.execute("ALTER TABLE t ADD filled INT DEFAULT 1")
            db.execute("DELETE FROM t")
            db.execute(f"INSERT INTO t VALUES (1, {VALUE})")
            check("beside a filled column")
        demand(c.rows("SELECT x FROM t") == [[VALUE]], "the column has lost digits")
