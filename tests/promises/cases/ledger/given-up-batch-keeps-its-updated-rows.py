"""A retraction takes a batch's rows with it even if an UPDATE has moved them to another partition, and the batch has
since been given up. CONTROL=1 loses nothing."""
# Nightly: a busy machine can miss one of its deadlines.
import shutil

from _ledger import CONTROL, count, give_up, put
from lab import Cluster, case, demand


@case
def _():
    with Cluster(6) as c:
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
            assert give_up(c, "t") == 1 and c.healthy() and count(c, "t") == 1, "the row has stayed in its partition"
        c.save("t", "p", 2, "n\n4\n")
        replies = [c.call("DELETE", "/v1/tables/t/batches/p/1") for _ in range(2)]
        put(c, "t", "p/1", "n\n1\n2\n3\n")
        rows = c.rows("SELECT n FROM t")
        demand(rows == [[4]] and replies[0][0] == 200 and replies[0] == replies[1], f"the retractions get {replies}, and leave {rows}")
