"""D85: after a power loss that destroys three voters of five, the runbook starts one of them on an empty folder, and
`accept-loss` ends the wait. The two survivors are promoted workers. CONTROL=1 has a founder among them."""
# Nightly: it takes longer than a few seconds.
from _commands import CONTROL, tool
from lab import Cluster, case, demand, until


@case
def _():
    with Cluster(5) as c:
        c.sql("CREATE TABLE t (n INT)")
        c.save("t", "p", 1, "n\n1\n")
        assert c.healthy() and all(node["voter"] for node in c.state()["nodes"])
        c.kill(*c.nodes)
        c.wipe("n0")
        c.start("n0", "n2" if CONTROL else "n3", "n4")
        assert until(lambda: "accept-loss" in str(c.ask("SELECT * FROM t", timeout_ms=2000)), 60), "the ledger does not wait"
        code, said = tool(c, "cluster accept-loss", seconds=30)
        demand(code == 0, f"accept-loss gives {code} {said}, and queries {c.ask('SELECT * FROM t', timeout_ms=2000)}")
