"""P1, P49, D86: if the ledger forgets an expiry, the batches that had not expired are all still there once the runbook has been followed.

The expiry deletes an epoch's manifest and one of the two segments with its batches. CONTROL=1 has the ledger forget only an INSERT.
"""
# Nightly: it takes longer than a few seconds.
import datetime
import random
import shutil
import time

from lab import Cluster, case, demand, until
from _replicas import CONTROL, answer, await_seal, flushed, give_up, revive

OLD, FRESH = 14, 40


@case
def _():
    with Cluster(3, epoch_batches=8) as c:
        c.sql("CREATE TABLE t (ts TIMESTAMP, seq INT, v BIGINT) WITH (time_column = 'ts')")
        for seq in range(OLD + FRESH):
            day = datetime.date.today() - datetime.timedelta(100 * (seq < OLD))
            snapshot = c.save("t", "p", seq, "ts,seq,v\n" + "".join(f"{day},{seq},{random.getrandbits(60)}\n" for _ in range(5000)))["snapshot"]
            flushed(c) if seq == 3 else time.sleep(0.1)
        await_seal(c, snapshot - FRESH // 2)
        c.kill(*c.nodes)
        for node in c.nodes:
            shutil.copytree(c.data(node) / "ledger", c.folder / f"{node}.old")
        c.start(*c.nodes)
        assert c.healthy()
        c.sql("INSERT INTO t VALUES (now(), -1)" if CONTROL else "ALTER TABLE t SET (retention = '35 days')")
        time.sleep(15)
        c.kill(*c.nodes)
        for node in c.nodes:
            shutil.rmtree(c.data(node) / "ledger")
            (c.folder / f"{node}.old").rename(c.data(node) / "ledger")
        revive(c)
        assert until(lambda: "forgotten" in str(c.ask("SELECT count(*) FROM t", timeout_ms=2000)), 60)
        c.call("POST", "/v1/cluster/accept-loss")
        until(lambda: revive(c), 8)
        if not c.healthy(20):
            print(c.call("GET", "/v1/tables/t/lost"))
            give_up(c, "t", 5)
        if not c.healthy(10):
            c.kill(*c.nodes)
            for node in c.nodes:
                (c.data(node) / "set-aside").rename(c.folder / f"{node}.aside")
            c.start(*c.nodes)
            print(give_up(c, "t"), "batches are given up")
            assert c.healthy()
        [[left]] = answer(c, f"SELECT count(DISTINCT seq) FROM t WHERE seq >= {OLD}")[1]["rows"]
        demand(left == FRESH, f"{left} of the {FRESH} batches are left that were confirmed before the ledger's copy, and had never expired")
