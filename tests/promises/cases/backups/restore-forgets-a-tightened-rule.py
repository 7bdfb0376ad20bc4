"""P54: a keyed row with a NULL is corrected, and its column is made NOT NULL. Retracting the correction must not
bring the NULL back, after a restore as before it.

CONTROL=1 leaves out the restore.
"""
from _backups import CONTROL, must
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (meter INT PRIMARY KEY, wh INT)")
        c.save("t", "p", 1, "meter,wh\n1,\n")
        c.save("t", "p", 2, "meter,wh\n1,5\n")
        c.sql("ALTER TABLE t ALTER wh SET NOT NULL")
        must(c, "backup", "--to", c.folder / "nightly")
        if not CONTROL:
            c.sql("DROP TABLE t PURGE")
            must(c, "restore", "--from", c.folder / "nightly")
        status, _ = c.call("DELETE", "/v1/tables/t/batches/p/2")
        rows = c.rows("SELECT meter, wh FROM t")
        counts = [c.rows(sql)[0][0] for sql in ("SELECT count(wh) FROM t", "SELECT count(*) FROM t WHERE wh IS NULL")]
        demand([1, None] not in rows, f"the retraction got {status}, and the rows are {rows}; count(wh) and the count of NULLs are {counts}")
