"""P31, P54: the retraction of a given-up batch takes the rows that an UPDATE had moved, also after a restore.

CONTROL=1 loses nothing.
"""
import shutil

from _backups import CONTROL, must
from lab import Cluster, case, demand, until


@case
def _():
    with Cluster(6) as c, Cluster(1) as spare:
        c.sql("CREATE TABLE t (n INT)")
        c.save("t", "p", 1, "n\n1\n2\n3\n", node="n4")
        assert c.healthy()
        first = [path for node in c.nodes for path in c.data(node).glob("shards/*-*")]
        c.sql("UPDATE t SET n = 10 WHERE n = 1")
        if not CONTROL:
            assert c.healthy()
            c.kill(*c.nodes)
            for path in first:
                shutil.rmtree(path)
            c.start(*c.nodes)
            assert until(lambda: c.insist("GET", "/v1/tables/t/lost")["lost"], 30)
            c.insist("POST", "/v1/tables/t/lost/give-up", {"batches": 1})
            assert c.healthy() and c.rows("SELECT n FROM t") == [[10]], "the row has stayed in its partition"
        must(c, "backup", "--to", c.folder / "nightly")
        must(spare, "restore", "--from", c.folder / "nightly")
        c.insist("DELETE", "/v1/tables/t/batches/p/1")
        status, _ = spare.call("DELETE", "/v1/tables/t/batches/p/1")
        rows = spare.rows("SELECT n FROM t")
        demand(not rows, f"a retraction that the source takes gets {status} after a restore, and leaves {rows}")
