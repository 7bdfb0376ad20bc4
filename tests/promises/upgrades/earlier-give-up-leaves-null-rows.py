"""P61, P49, D1, P65: after the upgrade no row counts with a NULL that it never had, though 0.5 gave up its successor.

EARLIER names the binary of bb7305f1. CONTROL=1 rewrites the rows by an UPDATE instead.
"""
import shutil

from cases.replicas._replicas import answer, give_up, put
from lab import Cluster, case, demand
from upgrades._releases import CONTROL, EARLIER, upgrade, use

BATCHES = [f"meter,kwh\n{meter},10\n" for meter in range(4)]


@case
def _():
    use(EARLIER)
    with Cluster(3) as c:
        c.sql("CREATE TABLE t (meter INT PRIMARY KEY, kwh INT NOT NULL)")
        for seq, csv in enumerate(BATCHES):
            c.save("t", "p", seq, csv)
        assert c.healthy()
        c.cli("down")
        for node in c.nodes:
            shutil.copytree(c.data(node) / "shards", c.folder / f"{node}.old")
        c.cli("up")
        c.sql("UPDATE t SET kwh = 11" if CONTROL else "ALTER TABLE t ALTER kwh TYPE BIGINT")
        c.kill(*c.nodes)
        for node in c.nodes:
            shutil.rmtree(c.data(node) / "shards")
            shutil.copytree(c.folder / f"{node}.old", c.data(node) / "shards")
        c.start(*c.nodes)
        assert give_up(c, "t")
        upgrade(c)
        replies = [put(c, "t", f"p/{seq}", csv) for seq, csv in enumerate(BATCHES)]
        rows = answer(c, "SELECT * FROM t ORDER BY 1")[1]["rows"]
        demand(all(kwh is not None for _, kwh in rows), f"a NOT NULL column gives {rows}, and a resend gets {replies[0]}")
