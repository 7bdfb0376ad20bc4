"""P1, P43: a ledger that has forgotten destroys no copy of what it lacks, so that the steps of operations.md lose nothing.

The voters are put back from older copies, and the gateway n3 keeps its folder, whose `ledger` has every entry. That is then
put on a voter, as "When the ledger has forgotten" says. CONTROL=1 takes a copy from before the nodes were started.
"""
# Nightly: it takes longer than a few seconds.
import pathlib
import shutil
import sys
import time

from lab import case, demand, until
from _ledger import CONTROL, copy_of, count, fill, put_back, stop, try_start

sys.path.append(str(pathlib.Path(__file__).parent.parent / "saving"))
from _saving import planned

VOTERS = ["n0", "n1", "n2"]


@case
def _():
    with planned("lg@s0", "lg@s1", "lg@s2", "g@s0", "w@s0", "w@s1", "w@s2") as c:
        c.sql("CREATE TABLE t (v INT)")
        fill(c, "t", range(5))
        assert c.healthy()
        copies = {node: copy_of(c, node) for node in VOTERS}
        fill(c, "t", range(5, 25), node="n3")
        time.sleep(2)
        c.kill(*c.nodes)
        for node in VOTERS:
            put_back(c, node, copies[node])
        before = shutil.copytree(c.data("n3") / "ledger", c.folder / "before")
        try_start(c, *reversed(c.nodes))
        until(lambda: (seen := count(c, "t")) == 25 or "forgotten" in str(seen), 15)
        time.sleep(3)
        stop(c, *c.nodes)
        for node in c.nodes:
            (c.data(node) / "ledger").rename(c.folder / f"{node}.ledger")
        shutil.copytree(before if CONTROL else c.folder / "n3.ledger", c.data("n0") / "ledger")
        try_start(c, *c.nodes)
        demand(until(lambda: count(c, "t") == 25, 15), f"n3's ledger had 25 batches; with it put on a voter, the count is {count(c, 't')}")
