"""P2, P43, X3: a disk from when a node was the only voter must not serve alone, also if the later voters have retired workers' addresses.

Its seeds name the two later voters, and all other nodes are down while it starts. CONTROL=1 gives them addresses of their own.
"""
# Nightly: it takes longer than a few seconds.
import pathlib
import sys

from lab import case, until
from _ledger import CONTROL, copy_of, fill, never_fewer, put_back, shorten_log

sys.path.append(str(pathlib.Path(__file__).parent.parent / "saving"))
from _saving import planned, start_by_hand

PORTS = [7018, 7021] if CONTROL else [7012, 7015]
SEEDS = [f"127.0.0.1:{port}" for port in [7000, *PORTS]]


@case
def _():
    with planned("lgw@s0", "w@s1", "w@s2", "w@s0", "w@s1", "w@s2", erase_within_ms=1500) as c:
        for node in ["n4", "n5"]:
            assert until(lambda: not c.insist("POST", f"/v1/nodes/{node}/retire")["member"], 30)
        c.kill("n4", "n5")
        c.sql("CREATE TABLE t (v INT)")
        fill(c, "t", range(5))
        shorten_log(c)
        copy = copy_of(c, "n0")
        for node, site, port in zip(["n6", "n7"], ["s1", "s2"], PORTS):
            peer, http, pg = (f"127.0.0.1:{port + nth}" for nth in range(3))
            start_by_hand(c, node, "n0", id=node, site=site, data_dir=str(c.folder / node / "data"),
                          peer=peer, advertise=peer, http=http, pg=pg, seeds=SEEDS)
        assert until(lambda: sum(node["voter"] for node in c.state()["nodes"]) == 3 and c.healthy(), 40)
        fill(c, "t", range(5, 10))
        c.kill(*c.nodes)
        put_back(c, "n0", copy)
        start_by_hand(c, "n0", seeds=SEEDS)
        never_fewer(c, "t", 10, ["n0"], 18, "n0 is back on an older copy, and its seeds are silent")
