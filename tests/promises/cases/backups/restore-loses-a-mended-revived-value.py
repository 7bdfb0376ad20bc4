"""P54, P53, P8: a give-up revives a row whose value reads as NULL, and the operator mends it with `USING coalesce(…)`.

A restored backup must give the same rows. CONTROL=1 mends it by `UPDATE`.
"""
import shutil

from cases.operator._backups import CONTROL, must
from cases.replicas._replicas import give_up
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (meter INT PRIMARY KEY, wh TEXT)")
        c.save("t", "p", 0, "meter,wh\n0,n/a\n1,7\n")
        c.kill("n0")
        shutil.copytree(c.data("n0") / "shards", c.folder / "old")
        c.start("n0")
        c.save("t", "p", 1, "meter,wh\n0,1\n")
        c.sql("ALTER TABLE t ALTER wh TYPE INT USING wh::int")
        c.kill("n0")
        shutil.rmtree(c.data("n0") / "shards")
        (c.folder / "old").rename(c.data("n0") / "shards")
        c.start("n0")
        assert give_up(c, "t") == 1
        c.sql("UPDATE t SET wh = 100 WHERE wh IS NULL" if CONTROL else "ALTER TABLE t ALTER wh TYPE INT USING coalesce(wh, 100)")
        c.sql("ALTER TABLE t ALTER wh SET NOT NULL")
        rows = c.rows("SELECT * FROM t ORDER BY meter")
        assert rows == [[0, 100], [1, 7]], rows
        must(c, "backup", "--to", c.folder / "backup")
        c.kill("n0")
        with Cluster(1) as other:
            must(other, "restore", "--from", c.folder / "backup")
            restored = other.rows("SELECT * FROM t ORDER BY meter")
            demand(restored == rows, f"the table has {rows}, and the restored one {restored}")
