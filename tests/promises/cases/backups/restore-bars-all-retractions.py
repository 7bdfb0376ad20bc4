"""P54, D69: a keyed table's NOT NULL column is widened. Its batches can be retracted, and so they can after a restore.
CONTROL=1 leaves out the NOT NULL."""
from _backups import CONTROL, must
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c, Cluster(1) as spare:
        c.sql(f"CREATE TABLE t (meter INT PRIMARY KEY, wh INT {'' if CONTROL else 'NOT NULL'})")
        c.save("t", "p", 1, "meter,wh\n1,10\n")
        c.sql("ALTER TABLE t ALTER wh TYPE BIGINT")
        c.save("t", "p", 2, "meter,wh\n2,20\n")
        must(c, "backup", "--to", c.folder / "nightly")
        must(spare, "restore", "--from", c.folder / "nightly")
        for seq in 2, 1:
            before, after = (it.call("DELETE", f"/v1/tables/t/batches/p/{seq}") for it in (c, spare))
            demand(before[0] == after[0], f"retracting p/{seq} gets {before[0]}, and after a restore {after}")
