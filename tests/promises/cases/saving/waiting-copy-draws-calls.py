"""A copy of a voter's folder that runs at another address waits, and keeps no gateway from reaching the true voter."""
# Nightly: a busy machine can miss one of its deadlines.
import shutil
import time

from _saving import answer, planned, start_by_hand
from lab import case, demand, until

PEER = "127.0.0.1:7100"


@case
def _():
    with planned("lgw@s0", "w@s1", "w@s2", "gw@s0") as c:
        c.sql("CREATE TABLE t (v INT)")
        c.save("t", "p", 1, "v\n1\n")
        assert answer(c, "SELECT count(*) FROM t", node="n3") == [[1]]
        c.pause("n0")
        time.sleep(0.2)
        copy = shutil.copytree(c.data("n0"), c.folder / "copy")
        c.resume("n0")
        start_by_hand(c, "twin", "n0", data_dir=str(copy), peer=PEER, advertise=PEER, http="127.0.0.1:7101", pg="127.0.0.1:7102")
        assert until(lambda: "another address" in c.log("twin") or not c.alive("twin"), 30)
        for _ in range(5):
            time.sleep(1)
            count = answer(c, "SELECT count(*) FROM t", 15, "n3")
            demand(count == [[1]], f"while the copy runs, n3 answers {count}")
