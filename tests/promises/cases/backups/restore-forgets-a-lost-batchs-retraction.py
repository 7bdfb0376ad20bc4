"""P31, P54: a retraction can be repeated after a restore, also if the retracted batch's copies had been destroyed.

No row that counts is lost, and the operator gives nothing up. CONTROL=1 destroys nothing.
"""
import shutil

from cases.backups._backups import CONTROL, must
from lab import Cluster, case, demand

BATCH = "/v1/tables/t/batches/p/1"


@case
def _():
    with Cluster(3) as c:
        c.sql("CREATE TABLE t (meter INT)")
        c.save("t", "p", 1, "meter\n1\n")
        c.insist("DELETE", BATCH)
        assert c.healthy()
        c.kill(*c.nodes)
        for node in [] if CONTROL else c.nodes:
            for shard in c.data(node).glob("shards/*-*-*"):
                shutil.rmtree(shard)
        c.start(*c.nodes)
        assert c.healthy(30)
        c.insist("DELETE", BATCH)
        must(c, "backup", "--to", c.folder / "nightly")
        c.sql("DROP TABLE t PURGE")
        must(c, "restore", "--from", c.folder / "nightly")
        status, reply = c.call("DELETE", BATCH)
        demand(status == 200, f"the repeated retraction gets {status} {reply}")
