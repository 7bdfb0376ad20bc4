"""P1, P49, D86: a forgotten `DELETE` costs only the batches that it has taken rows from.

One meter was erased from 20 batches long ago. The ledgers forget only the erasure of another meter, which was in a 21st.
The operator follows the runbook to its end. CONTROL=1 leaves out the first erasure.
"""
# Nightly: it takes longer than a few seconds.
import shutil
import time

from lab import Cluster, case, demand, until
from _replicas import CONTROL, answer, give_up, is_erased, revive


@case
def _():
    with Cluster(3, erase_within_ms=3000) as c:
        c.sql("CREATE TABLE t (meter INT, v INT)")
        for seq in range(20):
            c.save("t", "p", seq, "meter,v\n1,1\n2,1\n")
        if not CONTROL:
            c.sql("DELETE FROM t WHERE meter = 2")
            assert until(lambda: is_erased(c), 60)
        c.save("t", "q", 0, "meter,v\n3,1\n4,1\n")
        c.kill(*c.nodes)
        for node in c.nodes:
            shutil.copytree(c.data(node) / "ledger", c.folder / f"{node}.old")
        c.start(*c.nodes)
        assert c.healthy()
        c.sql("DELETE FROM t WHERE meter = 3")
        assert until(lambda: is_erased(c), 60)
        c.kill(*c.nodes)
        for node in c.nodes:
            shutil.rmtree(c.data(node) / "ledger")
            shutil.copytree(c.folder / f"{node}.old", c.data(node) / "ledger")
        c.start(*c.nodes)
        assert until(lambda: "forgotten" in str(c.ask("SELECT count(*) FROM t", timeout_ms=2000)), 60)
        c.insist("POST", "/v1/cluster/accept-loss")
        until(lambda: revive(c), 10)
        time.sleep(20)
        c.kill(*c.nodes)
        for node in c.nodes:
            shutil.rmtree(c.data(node) / "set-aside")
        c.start(*c.nodes)
        given_up = give_up(c, "t")
        status, body = answer(c, "SELECT meter, count(*) FROM t GROUP BY meter")
        demand(given_up == 1 and status == 200 and body["rows"] == [[1, 20]], f"{given_up} batches were given up, which leaves {status} {body.get('rows')}")
