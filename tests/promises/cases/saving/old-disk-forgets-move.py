"""P43, P44: a voter that has moved catches up by itself if it comes back, at its new address, with a disk from before the move.

`has_moved` is set for one start, as the documents say. CONTROL=1 sets it for the second too.
"""
# Nightly: a busy machine can miss one of its deadlines.
import shutil

from _saving import CONTROL, answer, start_by_hand
from lab import Cluster, case, demand

PEER = "127.0.0.2:7003"


@case
def _():
    with Cluster(3, "--base-port", "7000") as c:
        c.sql("CREATE TABLE t (v INT)")
        c.save("t", "p", 1, "v\n1\n")
        assert c.healthy()
        c.kill("n1")
        copy = shutil.copytree(c.data("n1"), c.folder / "copy")
        start_by_hand(c, "n1", peer=PEER, advertise=PEER, has_moved=True)
        assert answer(c, "SELECT count(*) FROM t", node="n1") == [[1]] and c.healthy()
        c.kill("n1")
        shutil.rmtree(c.data("n1"))
        copy.rename(c.data("n1"))
        start_by_hand(c, "n1", peer=PEER, advertise=PEER, has_moved=CONTROL)
        count = answer(c, "SELECT count(*) FROM t", 12, "n1")
        demand(count == [[1]], f"n1 is at the address that the cluster has for it, and does not come back: {count}")
