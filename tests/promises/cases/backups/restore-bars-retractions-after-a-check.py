"""P54, D69: a keyed batch that can be retracted can also be retracted after a restore.

The table got a CHECK as NOT VALID, and its one bad row was corrected later. The batch that is retracted supersedes only
a good row. CONTROL=1 leaves out the CHECK.
"""
from _backups import CONTROL, must
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c, Cluster(1) as spare:
        c.sql("CREATE TABLE t (meter INT PRIMARY KEY, kwh INT)")
        c.save("t", "p", 1, "meter,kwh\n1,-5\n2,10\n")
        if not CONTROL:
            c.sql("ALTER TABLE t ADD CHECK (kwh >= 0) NOT VALID")
        c.save("t", "p", 2, "meter,kwh\n1,5\n")
        c.save("t", "wrong", 1, "meter,kwh\n2,999\n")
        must(c, "backup", "--to", c.folder / "nightly")
        must(spare, "restore", "--from", c.folder / "nightly")
        c.insist("DELETE", "/v1/tables/t/batches/wrong/1")
        status, body = spare.call("DELETE", "/v1/tables/t/batches/wrong/1")
        demand(status == 200, f"a retraction that the source takes gets {status} after a restore: {body}")
