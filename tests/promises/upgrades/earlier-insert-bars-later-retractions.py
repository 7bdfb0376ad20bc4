"""P28: an INSERT under an earlier release does not bar the retraction of a batch that is saved after the upgrade, loses a
row to a DELETE and is rewritten by an ALTER TABLE.

EARLIER names the binary of 02dc40cf. CONTROL=1 inserts nothing.
"""
from _releases import CONTROL, EARLIER, THIS, use

from lab import Cluster, case, demand, until


@case
def _():
    use(EARLIER)
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (meter INT, wh INT)")
        if not CONTROL:
            c.sql("INSERT INTO t VALUES (9, 9)")
        c.kill("n0")
        use(THIS)
        c.start("n0")
        assert until(lambda: c.call("POST", "/v1/cluster/finalize")[0] == 200, 60)
        c.save("t", "p", 1, "meter,wh\n1,1\n2,1\n")
        c.sql("DELETE FROM t WHERE meter = 1")
        c.sql("ALTER TABLE t ALTER wh TYPE BIGINT")
        status, reply = c.call("DELETE", "/v1/tables/t/batches/p/1")
        demand(status == 200, f"the retraction gets {status} {reply}")
