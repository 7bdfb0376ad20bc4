"""P4, P54: after a restore, the replay of a batch from between two migrations is a duplicate. CONTROL=1 leaves out the restore."""
from cases.backups._backups import CONTROL, must
from lab import Cluster, case, demand

BODY = "meter,wh,site\n1,5,north\n"


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (meter INT, wh INT)")
        c.save("t", "p", 0, "meter,wh\n1,4\n")
        c.sql("ALTER TABLE t ADD COLUMN site TEXT")
        c.save("t", "p", 1, BODY)
        c.sql("ALTER TABLE t ALTER COLUMN wh TYPE BIGINT")
        if not CONTROL:
            must(c, "backup", "--to", c.folder / "nightly")
            c.sql("DROP TABLE t PURGE")
            must(c, "restore", "--from", c.folder / "nightly")
        status, reply = c.call("PUT", "/v1/tables/t/batches/p/1", BODY, content_type="text/csv")
        demand(status == 200 and reply["duplicate"], f"the replay gets {status} {reply}")
