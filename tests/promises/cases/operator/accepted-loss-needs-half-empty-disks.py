"""D85, D86, P44: the runbook for a ledger that has forgotten works on disks that are 45% full.

CONTROL=1 fills them to 15%.
"""
# Nightly: it takes longer than a few seconds.
import shutil
import time

from cases.operator._backups import CONTROL, must
from cases.owners._full import on_small_disks, readings, send
from cases.replicas._replicas import answer, revive
from lab import Cluster, case, demand, until


@case
def _():
    with Cluster(3) as c:
        on_small_disks(c)
        c.sql("CREATE TABLE t (meter INT, ts TIMESTAMP, wh BIGINT)")
        for seq in range(1, 25 if CONTROL else 140):
            assert not send(c, f"p/{seq}", readings(range(1000), range(40)), 30)
        c.kill(*c.nodes)
        for node in c.nodes:
            shutil.copytree(c.data(node) / "ledger", c.folder / f"{node}.old")
        revive(c)
        assert c.healthy()
        assert not send(c, "p/0", readings(range(10), range(1)), 30)
        time.sleep(2)
        c.kill(*c.nodes)
        for node in c.nodes:
            shutil.rmtree(c.data(node) / "ledger")
            shutil.copytree(c.folder / f"{node}.old", c.data(node) / "ledger")
        revive(c)
        assert until(lambda: "forgotten" in str(c.ask("SELECT count(*) FROM t", timeout_ms=2000)), 60)
        must(c, "cluster accept-loss")
        is_healthy = until(lambda: revive(c) or c.healthy(2), 60)
        status, body = answer(c, "SELECT sum(wh % 2), count(*) FROM t", seconds=5)
        demand(is_healthy and status == 200, f"a minute after accept-loss a query gets {status} {body}; lost: {c.call('GET', '/v1/tables/t/lost')}, problems: {c.state()['problems']}")
