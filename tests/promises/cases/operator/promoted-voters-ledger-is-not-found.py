"""D85, P44: the runbook that puts the newest `ledger` on one voter, and moves every other away, loses nothing. That voter
is a promoted worker. CONTROL=1 takes a founder."""
# Nightly: it is a race.
import shutil

from _commands import CONTROL, tool
from lab import Cluster, case, demand


@case
def _():
    with Cluster(5) as c:
        c.sql("CREATE TABLE t (n INT)")
        c.save("t", "p", 1, "n\n1\n")
        assert c.healthy() and all(node["voter"] for node in c.state()["nodes"])
        c.kill(*c.nodes)
        for node in set(c.nodes) - {"n0" if CONTROL else "n3"}:
            shutil.move(c.data(node) / "ledger", c.folder / f"{node}.ledger")
        c.start(*c.nodes)
        if not c.healthy(30):
            said = tool(c, "cluster accept-loss", seconds=10)
            demand(False, f"the cluster stays down: {c.ask('SELECT * FROM t', timeout_ms=2000)}; accept-loss gives {said}")
        demand(c.rows("SELECT * FROM t") == [[1]], "the row is gone")
