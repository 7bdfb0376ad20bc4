"""P4, P31, P40: a retracted batch stays a duplicate after a change of a default, also if its copies are destroyed.

No row that counts is lost, and the operator gives nothing up. CONTROL=1 destroys nothing.
"""
import shutil

from cases.backups._backups import CONTROL
from lab import Cluster, case, demand

BODY = "meter\n1\n"


@case
def _():
    with Cluster(3) as c:
        c.sql("CREATE TABLE t (meter INT, tariff INT DEFAULT 1)")
        c.save("t", "p", 1, BODY)
        c.insist("DELETE", "/v1/tables/t/batches/p/1")
        c.sql("ALTER TABLE t ALTER tariff SET DEFAULT 2")
        assert c.healthy()
        c.kill(*c.nodes)
        for node in [] if CONTROL else c.nodes:
            for shard in c.data(node).glob("shards/*-*-*"):
                shutil.rmtree(shard)
        c.start(*c.nodes)
        assert c.healthy(30)
        status, reply = c.call("PUT", "/v1/tables/t/batches/p/1", BODY, content_type="text/csv")
        demand(status == 200 and reply["duplicate"], f"the replay gets {status} {reply}")
