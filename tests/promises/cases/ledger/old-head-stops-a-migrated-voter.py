"""P43, P44, P45: a restore of a copy from before the upgrade breaks off after the ledger's `head`. The voter runs, and catches up from the others.

CONTROL=1 then takes the way out, and deletes that node's ledger.
"""
import os
import shutil

from _upgrade import GOLDEN, stop_on
from lab import Cluster, case, demand


@case
def _():
    with Cluster(4, has_moved=True) as c:
        stop_on(c, *(f"golden-4/{node}" for node in c.nodes))
        c.start(*c.nodes)
        assert c.healthy()
        c.sql("CREATE TABLE later (n INT)")
        c.save("later", "p", 1, "n\n7\n")
        c.kill("n1")
        head, = (GOLDEN / "golden-4/n1").glob("ledger/*/head")
        shutil.copyfile(head, c.data("n1") / head.relative_to(GOLDEN / "golden-4/n1"))
        if os.environ.get("CONTROL"):
            shutil.rmtree(c.data("n1") / "ledger")
        try:
            c.start("n1")
        except RuntimeError as refusal:
            print(refusal)
        demand(c.healthy(20) and c.alive("n1"), f"it does not recover: {c.log('n1').strip().splitlines()[-1][:200]}")
        demand(c.rows("SELECT n FROM later", "n1") == [[7]], "it answers wrongly")
