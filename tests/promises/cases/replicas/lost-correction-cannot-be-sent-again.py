"""D89, D85, P61: given-up batches that correct each other are saved again in their first order, as the runbook says.

CONTROL=1 loses them before they are sealed.
"""
# Nightly: it takes longer than a few seconds.
from lab import Cluster, case, demand
from _replicas import CONTROL, answer, await_seal, give_up, put, remove


@case
def _():
    with Cluster(1, epoch_batches=8192 if CONTROL else 8) as c:
        c.sql("CREATE TABLE t (id BIGINT PRIMARY KEY, v BIGINT)")
        send_all = lambda: [put(c, "t", f"p/{seq}", f"id,v\n7,{seq}\n") for seq in range(20)]
        _, first = send_all()[0]
        if not CONTROL:
            await_seal(c, first["snapshot"])
        c.kill("n0")
        remove(c, "n0", "shards")
        c.start("n0")
        assert give_up(c, "t") == 20
        statuses = [status for status, _ in send_all()]
        rows = answer(c, "SELECT v FROM t")[1]["rows"]
        demand(rows == [[19]], f"the key has {rows}, and not its last value, 19; the batches got {statuses}")
