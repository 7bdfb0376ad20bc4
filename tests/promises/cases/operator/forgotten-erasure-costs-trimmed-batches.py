"""P1, P49, D86: after `accept-loss`, batches come back whose only change is the erasure of a `DELETE` that the ledger remembers.

The ledgers are copied between the `DELETE` and its erasure. All settings are the usual ones, so 300 deletions from a later batch
begin that erasure, as the passing of hours would. CONTROL=1 leaves those out.
"""
import shutil

from cases.replicas._replicas import CONTROL, answer, give_up, listing, revive
from lab import Cluster, case, demand, until


@case
def _():
    with Cluster(3) as c:
        c.sql("CREATE TABLE t (meter INT, v INT)")
        for seq in range(20):
            c.save("t", "p", seq, "meter,v\n1,1\n2,1\n")
        c.sql("DELETE FROM t WHERE meter = 2")
        c.kill(*c.nodes)
        for node in c.nodes:
            shutil.copytree(c.data(node) / "ledger", c.folder / f"{node}.old")
        c.start(*c.nodes)
        c.save("t", "q", 0, "meter,v\n" + "".join(f"{meter},1\n" for meter in range(3, 400)))
        for meter in [] if CONTROL else range(3, 303):
            c.sql(f"DELETE FROM t WHERE meter = {meter}")
        assert CONTROL or until(lambda: c.rows("SELECT erased_through > 0 FROM system.erasures") == [[True]], 90)
        c.kill(*c.nodes)
        for node in c.nodes:
            shutil.rmtree(c.data(node) / "ledger")
            shutil.copytree(c.folder / f"{node}.old", c.data(node) / "ledger")
        c.start(*c.nodes)
        assert until(lambda: "forgotten" in str(c.ask("SELECT count(*) FROM t", timeout_ms=2000)), 60)
        c.insist("POST", "/v1/cluster/accept-loss")
        until(lambda: revive(c), 6)
        first = give_up(c, "t", 2)
        status, body = answer(c, "SELECT sum(v) FROM t WHERE meter = 1", seconds=40)
        if status != 200:
            print(c.state()["problems"], c.ask("SELECT * FROM system.erasures")[1].get("rows"))
            c.kill(*c.nodes)
            for node in c.nodes:
                shutil.rmtree(c.data(node) / "set-aside")
            c.start(*c.nodes)
            second = give_up(c, "t")
            demand(False, f"after a give-up of {first}, queries get {status} for 40 s; the runbook's next step gives up {second} of 20 batches, and leaves {len(listing(c, 't'))}")
        demand(body["rows"] == [[20]], f"20 batches count as {body['rows']}")
