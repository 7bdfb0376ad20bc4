"""P59: a revoked token stays refused after the ledger has forgotten its revocation, and cannot accept that loss itself.
CONTROL=1 revokes it before the ledger is copied."""
# Nightly: it takes longer than a few seconds.
import shutil
import subprocess
import time

from _commands import CONTROL
from lab import BINARY, Cluster, case, demand, until


@case
def _():
    with Cluster(1, "--secure") as c:
        def start():
            c.nodes["n0"]["pid"] = subprocess.Popen([BINARY, "node", "--config", c.folder / "n0/node.toml"], stderr=subprocess.DEVNULL).pid

        c.sql("CREATE TABLE t (n INT)")
        stolen = c.insist("POST", "/v1/tokens", {"name": "stolen", "rights": ["admin"]})["token"]
        if CONTROL:
            c.insist("POST", "/v1/tokens/stolen/revoke")
        c.kill("n0")
        ledger = c.data("n0") / "ledger"
        shutil.copytree(ledger, c.folder / "old")
        start()
        if not CONTROL:
            c.insist("POST", "/v1/tokens/stolen/revoke")
        c.save("t", "p", 1, "n\n1\n")
        time.sleep(2)
        c.kill("n0")
        shutil.rmtree(ledger)
        shutil.copytree(c.folder / "old", ledger)
        start()
        assert until(lambda: "has forgotten" in str(c.ask("SELECT * FROM t", timeout_ms=3000)), 60), "the ledger does not stop"
        demand(c.call("POST", "/v1/cluster/accept-loss", token=stolen)[0] != 200, "the revoked token accepts the loss")
        c.call("POST", "/v1/cluster/accept-loss")
        assert until(lambda: not c.alive("n0"), 30), "the node does not stop"
        start()
        c.insist("POST", "/v1/query", {"sql": "SELECT * FROM t"})
        status, _ = c.ask("SELECT * FROM t", token=stolen)
        demand(status == 401, f"the revoked token gets a {status}")
