"""P59: before `finalize`, an upgraded gateway accepts a loss that includes a revocation. The token stays refused,
whichever release leads. EARLIER names the binary of 02dc40cf. CONTROL=1 upgrades every node."""
import shutil
import subprocess
import time

from _releases import CONTROL, EARLIER, THIS
from lab import Cluster, case, demand, until


def start(c, node):
    binary = THIS if CONTROL or node == "n2" else EARLIER
    c.nodes[node]["pid"] = subprocess.Popen([binary, "node", "--config", c.folder / node / "node.toml"], stderr=subprocess.DEVNULL).pid


def is_back(c):
    for node in c.nodes:
        if not c.alive(node):
            start(c, node)
    return c.healthy(1)


def attempt():
    with Cluster(3, "--secure", binary=EARLIER) as c:
        c.sql("CREATE TABLE t (n INT)")
        stolen = c.insist("POST", "/v1/tokens", {"name": "stolen", "rights": ["admin"]})["token"]
        c.pause(*c.nodes)
        copies = {node: shutil.copytree(c.data(node) / "ledger", c.folder / f"old-{node}") for node in c.nodes}
        c.resume(*c.nodes)
        c.insist("POST", "/v1/tokens/stolen/revoke")
        time.sleep(2)
        c.kill(*c.nodes)
        for node, copy in copies.items():
            shutil.rmtree(c.data(node) / "ledger")
            shutil.move(copy, c.data(node) / "ledger")
            start(c, node)
        assert until(lambda: "has forgotten" in str(c.ask("SELECT * FROM t", "n2", timeout_ms=3000)), 60)
        if c.call("POST", "/v1/cluster/accept-loss", node="n2")[0] == 200:
            assert until(lambda: is_back(c), 60)
            status, _ = c.ask("SELECT * FROM t", "n2", token=stolen)
            demand(status == 401, f"the revoked token gets a {status}")


@case
def _():
    for _ in range(4):
        attempt()
