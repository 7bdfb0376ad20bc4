"""P49, D89: a give-up names no more rows than the table had, also if 0.5 rewrote them and outlined their epoch itself.

EARLIER names the binary of bb7305f1. CONTROL=1 adds the column without a default, which rewrites nothing.
"""
import time

from cases.replicas._replicas import answer, await_seal, give_up, remove
from lab import Cluster, case, demand
from upgrades._releases import CONTROL, EARLIER, upgrade, use


@case
def _():
    use(EARLIER)
    with Cluster(3, epoch_batches=8, detailed_batches=8) as c:
        c.sql("CREATE TABLE t (v BIGINT)")
        for seq in range(3):
            c.save("t", "p", seq, "v\n" + "1\n" * 100)
        c.sql("ALTER TABLE t ADD quality INT" + ("" if CONTROL else " DEFAULT 1"))
        later = [c.save("t", "p", seq, "v\n0\n")["snapshot"] for seq in range(3, 103)]
        await_seal(c, later[70])
        time.sleep(6)
        upgrade(c)
        time.sleep(6)
        assert c.rows("SELECT count(*) FROM t") == [[400]]
        c.kill(*c.nodes)
        for node in c.nodes:
            remove(c, node, "shards", "delta-bases", "manifests")
        c.start(*c.nodes)
        assert give_up(c, "t")
        named = answer(c, "SELECT sum(v) FROM t")[1]["given_up"]
        sizes = [sum(it[size] for it in named) for size in ("batches", "rows")]
        demand(sizes == [103, 400], f"the table had 103 batches with 400 rows, and answers name {sizes} as given up")
