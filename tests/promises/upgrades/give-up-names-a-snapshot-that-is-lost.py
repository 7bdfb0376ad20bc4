"""P49: the snapshot that a refused give-up names for copying the predecessors' rows can be read, also after two rewrites.

Every replica loses what it has stored since before both. CONTROL=1 rewrites the table once.
The rewriting is that of bb7305f1.
"""
import shutil
import time

from _releases import CONTROL, EARLIER, upgrade, use
from cases.replicas._replicas import lost
from lab import Cluster, case, demand


@case
def _():
    use(EARLIER)
    with Cluster(3) as c:
        c.sql("CREATE TABLE t (meter INT PRIMARY KEY, kwh INT NOT NULL)")
        saved = c.save("t", "p", 0, "meter,kwh\n1,10\n2,20\n")["snapshot"]
        time.sleep(2)
        c.kill(*c.nodes)
        for node in c.nodes:
            shutil.copytree(c.data(node) / "shards", c.folder / f"{node}.old")
        c.start(*c.nodes)
        assert c.healthy()
        for change in ["ALTER kwh TYPE BIGINT", "ADD quality INT DEFAULT 1"][:1 if CONTROL else 2]:
            c.sql(f"ALTER TABLE t {change}")
        upgrade(c)
        c.kill(*c.nodes)
        for node in c.nodes:
            shutil.rmtree(c.data(node) / "shards")
            shutil.copytree(c.folder / f"{node}.old", c.data(node) / "shards")
        c.start(*c.nodes)
        [listed] = lost(c, "t")
        look = lambda snapshot: c.ask("SELECT meter, kwh::int FROM t ORDER BY 1", as_of=snapshot, timeout_ms=8000)
        assert look(saved)[1]["rows"] == [[1, 10], [2, 20]]
        status, answer = look(named := listed["predecessors"]["as_of"])
        demand(status == 200, f"the rows can be read as of {saved}, but the advised snapshot {named} gives {status} {answer}")
