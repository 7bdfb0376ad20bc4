"""D86, X41: a real loss under `accept-loss` appears in `given_up`. Two of three nodes lose their disks while the third
is stopped, and the operator starts one of them on an empty folder, as the runbook says. CONTROL=1 spares that disk."""
# Nightly: it takes longer than a few seconds.
from _commands import CONTROL, tool
from lab import Cluster, case, demand, until


@case
def _():
    with Cluster(3) as c:
        c.sql("CREATE TABLE t (n INT)")
        c.save("t", "p", 1, "n\n1\n")
        assert c.healthy()
        c.kill("n2")
        c.save("t", "p", 2, "n\n2\n")
        c.kill("n0", "n1")
        if not CONTROL:
            c.wipe("n0")
        c.start("n0", "n2")
        assert until(lambda: "waits for n1" in str(c.ask("SELECT * FROM t", "n2", timeout_ms=3000)), 60), "the ledger does not wait"
        code, said = tool(c, "cluster accept-loss", url=f"http://{c.nodes['n2']['http']}")
        assert code == 0, said
        c.wipe("n1")
        c.start("n1")
        assert c.healthy()
        answer = c.sql("SELECT count(*) FROM t")
        demand(answer["rows"] == [[2]] or answer.get("given_up"), f"2 batches were confirmed; the answer is {answer['rows']}, and names no loss")
