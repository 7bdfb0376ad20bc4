"""D85: `accept-loss` says so when it has accepted a loss, although its gateway must then stop. One worker is paused, so
that the leader takes a while to tell it. CONTROL=1 pauses none."""
# Nightly: it takes longer than a few seconds.
import shutil
import time

from _commands import CONTROL, tool
from lab import Cluster, case, demand, until


@case
def _():
    with Cluster(4) as c:
        c.sql("CREATE TABLE t (n INT)")
        assert c.healthy()
        c.kill(*c.nodes)
        folders = {node: c.data(node) / "ledger" for node in ("n0", "n1", "n2")}
        for node, folder in folders.items():
            shutil.copytree(folder, c.folder / f"{node}.old")
        c.start(*c.nodes)
        c.save("t", "p", 1, "n\n1\n")
        assert c.healthy()
        time.sleep(2)
        c.kill(*c.nodes)
        for node, folder in folders.items():
            shutil.rmtree(folder)
            shutil.copytree(c.folder / f"{node}.old", folder)
        c.start(*c.nodes)
        assert until(lambda: "has forgotten" in str(c.ask("SELECT * FROM t", timeout_ms=2000)), 60), "the ledger does not stop"
        time.sleep(3)
        if not CONTROL:
            c.pause("n3")
        code, said = tool(c, "cluster accept-loss", seconds=25)
        assert until(lambda: "whose loss has been accepted" in c.log("n1"), 10), "the loss was not accepted"
        demand(code == 0 or "accepted" in said, f"the loss is accepted, but after 25 s the command has not said so: {code} {said}")
