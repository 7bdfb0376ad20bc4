"""P2, P43, X3: a disk from when a node was the only voter must not serve alone, also if workers have been retired before.

Its seeds name the two later voters, and all other nodes are down while it starts. CONTROL=1 retires no worker.
"""
# Nightly: it takes longer than a few seconds.
import pathlib
import sys

from lab import case, until
from _ledger import CONTROL, copy_of, fill, never_fewer, put_back, shorten_log

sys.path.append(str(pathlib.Path(__file__).parent.parent / "saving"))
from _saving import add_by_hand, planned, start_by_hand

SEEDS = ["127.0.0.1:7000", "127.0.0.1:7018", "127.0.0.1:7021"]


@case
def _():
    with planned("lgw@s0", "w@s1", "w@s2", "w@s0", "w@s1", "w@s2", erase_within_ms=1500) as c:
        for node in [] if CONTROL else ["n4", "n5"]:
            assert until(lambda: not c.insist("POST", f"/v1/nodes/{node}/retire")["member"], 30)
        c.sql("CREATE TABLE t (v INT)")
        fill(c, "t", range(5))
        shorten_log(c)
        copy = copy_of(c, "n0")
        add_by_hand(c, "n6", "s1", "n0", seeds=SEEDS)
        add_by_hand(c, "n7", "s2", "n0", seeds=SEEDS)
        assert until(lambda: {"n6", "n7"} <= {node["id"] for node in c.state()["nodes"] if node["voter"]} and c.healthy(), 40)
        fill(c, "t", range(5, 10))
        c.kill(*c.nodes)
        put_back(c, "n0", copy)
        start_by_hand(c, "n0", seeds=SEEDS)
        never_fewer(c, "t", 10, ["n0"], 18, "n0 is back on an older copy, and its seeds are silent")
