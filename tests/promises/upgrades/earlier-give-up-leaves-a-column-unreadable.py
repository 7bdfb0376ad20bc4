"""P49, P65: after the upgrade a column can be read, though an earlier give-up revived a row that its type does not take.

EARLIER names the binary of f9352a16. CONTROL=1 gives up after the upgrade.
"""
import shutil

from cases.replicas._replicas import answer, give_up
from lab import Cluster, case, demand, until
from upgrades._releases import CONTROL, EARLIER, THIS, use


@case
def _():
    use(EARLIER)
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
        assert CONTROL or give_up(c, "t") == 1
        c.kill("n0")
        use(THIS)
        c.start("n0")
        assert until(lambda: c.call("POST", "/v1/cluster/finalize", {})[0] == 200, 60)
        assert not CONTROL or give_up(c, "t") == 1
        status, body = answer(c, "SELECT sum(wh) FROM t")
        demand(status == 200 and body["rows"] == [[7]], f"the sum gets {status} {body}")
