"""P56, D46: load does not say that deleted rows are there, also in a keyed table that has been restored.

CONTROL=1 leaves out the backup and the restore.
"""
from _feeds import CONTROL, count, must, write
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (meter INT PRIMARY KEY, kwh INT)")
        file = write(c, "a.csv", "meter,kwh", *(f"{meter},1" for meter in range(100)))
        must(c, "load", "t", file)
        c.sql("DELETE FROM t WHERE meter >= 40")
        if not CONTROL:
            must(c, "backup", "--to", c.folder / "nightly")
            c.sql("DROP TABLE t PURGE")
            must(c, "restore", "--from", c.folder / "nightly")
        said = must(c, "load", "t", file)
        demand(f" {count(c, 't')} were there already" in said, f"the table has {count(c, 't')} rows: {said[-75:]}")
