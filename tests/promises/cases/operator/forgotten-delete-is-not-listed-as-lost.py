"""P49, D85, D86: after `accept-loss`, `give-up` lists just the batch from which a forgotten `DELETE` has taken rows.

Nobody moves `set-aside` away. CONTROL=1 deletes from a forgotten batch instead.
"""
import shutil

from cases.replicas._replicas import CONTROL, answer, give_up, is_erased, revive
from lab import Cluster, case, demand, until


@case
def _():
    with Cluster(3, erase_within_ms=3000) as c:
        c.sql("CREATE TABLE t (meter INT, v INT)")
        for seq in range(5):
            c.save("t", "p", seq, "meter,v\n1,1\n")
        c.save("t", "q", 0, "meter,v\n3,1\n4,1\n")
        c.kill(*c.nodes)
        for node in c.nodes:
            shutil.copytree(c.data(node) / "ledger", c.folder / f"{node}.old")
        c.start(*c.nodes)
        assert c.healthy()
        c.save("t", "q", 1, "meter,v\n5,1\n6,1\n")
        c.sql(f"DELETE FROM t WHERE meter = {5 if CONTROL else 3}")
        assert until(lambda: is_erased(c), 60)
        c.kill(*c.nodes)
        for node in c.nodes:
            shutil.rmtree(c.data(node) / "ledger")
            shutil.copytree(c.folder / f"{node}.old", c.data(node) / "ledger")
        c.start(*c.nodes)
        assert until(lambda: "forgotten" in str(c.ask("SELECT count(*) FROM t", timeout_ms=2000)), 60)
        c.insist("POST", "/v1/cluster/accept-loss")
        given_up = []
        until(lambda: revive(c) or given_up.append(give_up(c, "t", 1)) or c.ask("SELECT count(*) FROM t", timeout_ms=1000)[0] == 200, 40)
        status, body = answer(c, "SELECT count(*) FROM t WHERE meter = 1", seconds=5)
        demand(sum(given_up) == (not CONTROL) and body.get("rows") == [[5]], f"after a give-up of {sum(given_up)} batches, a query gets {status} {body}")
