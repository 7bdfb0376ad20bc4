"""P43: two voters that have moved come back on disks from before that, beside a whole one, and the cluster goes on."""
import shutil

from _saving import answer, start_by_hand
from lab import Cluster, case, demand

PEERS = {"n1": "127.0.0.1:7100", "n2": "127.0.0.1:7103"}


@case
def _():
    with Cluster(3) as c:
        c.sql("CREATE TABLE t (v INT)")
        c.kill(*PEERS)
        copies = {node: shutil.copytree(c.data(node), c.folder / f"{node}.copy") for node in PEERS}
        c.start(*PEERS)
        for node, peer in PEERS.items():
            assert c.healthy()
            c.kill(node)
            start_by_hand(c, node, peer=peer, advertise=peer, has_moved=True)
            assert answer(c, "SELECT count(*) FROM t", node=node) == [[0]]
        assert c.healthy()
        c.save("t", "p", 1, "v\n1\n")
        c.kill(*c.nodes)
        for node, peer in PEERS.items():
            shutil.rmtree(c.data(node))
            copies[node].rename(c.data(node))
            start_by_hand(c, node, peer=peer, advertise=peer)
        c.start("n0")
        for node in c.nodes:
            count = answer(c, "SELECT count(*) FROM t", 40, node)
            demand(count == [[1]], f"all three run at the addresses that the cluster has for them, and {node} answers {count}")
