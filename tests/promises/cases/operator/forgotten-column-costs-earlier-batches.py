"""P1, P49, D86: after `accept-loss`, the workers give back every batch that the ledger lists and that nothing has removed rows from.

The ledgers forget an added column and the batches that have it. Those share a segment with 20 earlier ones.
CONTROL=1 adds no column.
"""
import shutil

from cases.replicas._replicas import CONTROL, answer, flushed, give_up, noise, revive
from lab import Cluster, case, demand, until


@case
def _():
    with Cluster(3) as c:
        c.sql("CREATE TABLE t (id BIGINT, v BIGINT)")
        for seq in range(20):
            c.save("t", "p", seq, noise(seq, 10))
        c.pause(*c.nodes)
        for node in c.nodes:
            shutil.copytree(c.data(node) / "ledger", c.folder / f"{node}.old")
        c.resume(*c.nodes)
        if not CONTROL:
            c.sql("ALTER TABLE t ADD quality BIGINT")
        for seq in range(20, 26):
            c.save("t", "p", seq, noise(seq, 50_000).replace("id,v", "id,v" if CONTROL else "id,quality"))
        flushed(c)
        c.kill(*c.nodes)
        for node in c.nodes:
            shutil.rmtree(c.data(node) / "ledger")
            shutil.copytree(c.folder / f"{node}.old", c.data(node) / "ledger")
        c.start(*c.nodes)
        assert until(lambda: "forgotten" in str(c.ask("SELECT count(*) FROM t", timeout_ms=2000)), 60)
        c.insist("POST", "/v1/cluster/accept-loss")
        until(lambda: revive(c), 4)
        first = give_up(c, "t", 2)
        status, body = answer(c, "SELECT count(v) FROM t", seconds=20)
        if status != 200:
            c.kill(*c.nodes)
            for node in c.nodes:
                shutil.rmtree(c.data(node) / "set-aside")
            c.start(*c.nodes)
            demand(False, f"after a give-up of {first}, queries get {status} for 20 s; the runbook's next step gives up {give_up(c, 't')} of 20 untouched batches")
        demand(body["rows"] == [[200]], f"20 batches of 10 rows count as {body['rows']}")
