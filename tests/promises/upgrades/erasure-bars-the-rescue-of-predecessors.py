"""P49, D85: the rows of predecessors can be copied before `give-up --predecessors` deletes them, also after a `DELETE` of another row.

Every replica loses what it has stored since before the rewrite. The `DELETE` takes a row that only a lost batch had,
and its erasure falls due after the loss.
The rewriting is that of bb7305f1. CONTROL=1 leaves the `DELETE` out.
"""
# Nightly: it waits for an erasure.
import shutil
import time

from _releases import CONTROL, EARLIER, upgrade, use
from cases.replicas._replicas import lost, settled
from lab import Cluster, case, demand


@case
def _():
    use(EARLIER)
    with Cluster(3, erase_within_ms=9000) as c:
        c.sql("CREATE TABLE t (meter INT PRIMARY KEY, kwh INT NOT NULL)")
        c.save("t", "p", 0, "meter,kwh\n1,10\n2,20\n")
        time.sleep(2)
        c.kill(*c.nodes)
        for node in c.nodes:
            shutil.copytree(c.data(node) / "shards", c.folder / f"{node}.old")
        c.start(*c.nodes)
        assert c.healthy()
        c.sql("ALTER TABLE t ALTER kwh TYPE BIGINT")
        upgrade(c)
        c.save("t", "p", 1, "meter,kwh\n3,30\n4,40\n")
        if not CONTROL:
            c.sql("DELETE FROM t WHERE meter = 3")
        c.kill(*c.nodes)
        for node in c.nodes:
            shutil.rmtree(c.data(node) / "shards")
            shutil.copytree(c.folder / f"{node}.old", c.data(node) / "shards")
        c.start(*c.nodes)
        time.sleep(10)
        advice = lost(c, "t")[0]["predecessors"]
        status, answer = settled(lambda: c.ask("SELECT * FROM t ORDER BY 1", as_of=advice["as_of"], timeout_ms=2000), 10)
        fetches = [c.call("GET", f"/v1/tables/t/batches/p/{it['seq']}?snapshot={it['snapshot']}") for it in advice["later"]]
        demand(status == 200 and all(it[0] == 200 for it in fetches), f"the list advises {advice}, which gives {status} {answer} {fetches}")
