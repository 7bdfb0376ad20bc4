"""D85: "The commands here need an admin's token", so one ends the wait of a ledger whose site is gone after a power loss.
CONTROL=1 gives the root token."""
# Nightly: it takes longer than a few seconds.
import subprocess

from _commands import CONTROL, tool
from lab import BINARY, Cluster, case, demand, until


@case
def _():
    with Cluster(3, "--secure") as c:
        c.sql("CREATE TABLE t (n INT)")
        c.save("t", "p", 1, "n\n1\n")
        admin = c.insist("POST", "/v1/tokens", {"name": "operator", "rights": ["admin"]})["token"]
        assert c.healthy()
        c.kill(*c.nodes)
        for node in ("n0", "n1"):
            c.nodes[node]["pid"] = subprocess.Popen([BINARY, "node", "--config", c.folder / node / "node.toml"], stderr=subprocess.DEVNULL).pid
        assert until(lambda: "waits for n2" in str(c.ask("SELECT * FROM t", timeout_ms=3000)), 60), "the ledger does not wait"
        credentials = ["--ca", c.folder / "certs/ca.pem", "--token", c.token if CONTROL else admin]
        code, said = tool(c, "cluster accept-loss", *credentials, url=f"https://{c.nodes['n0']['http']}")
        demand(code == 0, f"accept-loss exits with {code}: {said[:300]}")
        demand(c.insist("POST", "/v1/query", {"sql": "SELECT * FROM t"})["rows"] == [[1]], "the row is gone")
