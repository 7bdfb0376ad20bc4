"""P57, B2, P8: after an upgrade, `verify` agrees with an answer over a keyed table whose rewritten batches 0.5 gave up.

EARLIER names the binary of bb7305f1. CONTROL=1 loses nothing.
"""
import shutil

from cases.backups._backups import tool
from cases.replicas._replicas import give_up
from lab import Cluster, case, demand
from upgrades._releases import CONTROL, EARLIER, upgrade, use


def lose_successors(c, options=""):
    c.sql(f"CREATE TABLE t (meter INT PRIMARY KEY, kwh INT NOT NULL, v INT) {options}")
    for meter in range(4):
        c.save("t", "p", meter, f"meter,kwh,v\n{meter},10,5\n")
    assert c.healthy()
    c.cli("down")
    for node in c.nodes:
        shutil.copytree(c.data(node) / "shards", c.folder / f"{node}.old")
    c.cli("up")
    c.sql("ALTER TABLE t ALTER kwh TYPE BIGINT")
    if not CONTROL:
        c.kill(*c.nodes)
        for node in c.nodes:
            shutil.rmtree(c.data(node) / "shards")
            shutil.copytree(c.folder / f"{node}.old", c.data(node) / "shards")
        c.start(*c.nodes)
        assert give_up(c, "t")


@case
def _():
    use(EARLIER)
    with Cluster(3) as c:
        lose_successors(c)
        upgrade(c)
        code, said = tool(c, "verify", "SELECT count(*) FROM t")
        demand(code == 0, f"the count is {c.rows('SELECT count(*) FROM t')}, and verify says: {said}")
