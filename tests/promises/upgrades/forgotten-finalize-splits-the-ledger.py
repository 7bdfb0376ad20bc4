"""P13, P28, D85: after `accept-loss`, all gateways agree, and a confirmed retraction holds at each. The ledgers are put
back from copies that were made before `finalize`. CONTROL=1 finalizes before they are copied."""
import shutil
import time

from _releases import CONTROL, EARLIER, THIS, try_start, use
from lab import Cluster, case, demand, until


@case
def _():
    use(EARLIER)
    with Cluster(3, erase_within_ms=3000) as c:
        c.sql("CREATE TABLE t (meter INT, kwh INT)")
        c.sql("CREATE TABLE scratch AS SELECT 1 AS n")
        c.kill(*c.nodes)
        use(THIS)
        c.start(*c.nodes)
        assert c.healthy()
        if CONTROL:
            c.insist("POST", "/v1/cluster/finalize")
        c.kill(*c.nodes)
        for node in c.nodes:
            shutil.copytree(c.data(node) / "ledger", c.folder / f"{node}.ledger")
        c.start(*c.nodes)
        assert c.healthy()
        c.insist("POST", "/v1/cluster/finalize")
        c.save("scratch", "p", 1, "n\n2\n")
        time.sleep(2)
        c.kill(*c.nodes)
        for node in c.nodes:
            shutil.rmtree(c.data(node) / "ledger")
            shutil.copytree(c.folder / f"{node}.ledger", c.data(node) / "ledger")
        c.start(*c.nodes)

        # The runbook, to its end.
        assert until(lambda: "has forgotten" in str(c.ask("SELECT * FROM t", timeout_ms=2000)), 60), "the ledger does not stop"
        c.call("POST", "/v1/cluster/accept-loss")
        assert until(lambda: not any(map(c.alive, c.nodes)), 30), "the nodes do not stop"
        try_start(c, *c.nodes)
        for node in c.nodes:
            assert c.healthy()
            c.kill(node)
            shutil.rmtree(c.data(node) / "set-aside")
            c.start(node)
        assert c.healthy()

        c.save("t", "p", 1, "meter,kwh\n1,10\n2,20\n")
        c.sql("UPDATE t SET kwh = 11 WHERE meter = 1")
        # An erasure has the ledger make a checkpoint, as it does anyway after some minutes.
        c.sql("DELETE FROM scratch WHERE n = 1")
        until(lambda: c.rows("SELECT bool_and(done) FROM system.erasures") == [[True]], 20)
        time.sleep(3)
        c.kill("n1")
        c.start("n1")
        assert c.healthy()
        c.insist("DELETE", "/v1/tables/t/batches/p/1", node="n1")
        answers = {node: c.rows("SELECT * FROM t ORDER BY 1", node) for node in c.nodes}
        demand(not any(answers.values()), f"the only batch is retracted, and the gateways answer {answers}")
