"""P35, P2, P61: an INSERT of a key that a table does not show counts once it is confirmed, also if 0.5 gave up that key's
rewritten row.

EARLIER names the binary of bb7305f1. CONTROL=1 loses nothing, and the INSERT is then refused.
"""
import shutil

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
        lose_successors(c, "WITH (version_column = 'v')")
        upgrade(c)
        before = c.rows("SELECT * FROM t WHERE meter = 1")
        status, _ = c.ask("INSERT INTO t VALUES (1, 11, 1)")
        after = c.rows("SELECT * FROM t WHERE meter = 1")
        demand(status != 200 or after == [[1, 11, 1]], f"the key had {before}, its INSERT was confirmed, and it has {after}")
