"""P1, X36: two copies in logs that are damaged in different places mend each other, although the third disk is empty.

CONTROL=1 damages the third copy too and keeps its disk, so that the three can vote.
"""
from lab import Cluster, case, demand
from _replicas import CONTROL, answer, files, lost, noise, overwrite, remove


@case
def _():
    with Cluster(3) as c:
        c.sql("CREATE TABLE t (id BIGINT, v BIGINT)")
        c.save("t", "p", 0, noise(0, 3000))
        assert c.healthy()
        whole = c.rows("SELECT count(*), sum(v) FROM t")
        c.kill(*c.nodes)
        for nth, node in enumerate(c.nodes):
            overwrite(max(files(c, node, "*.log"), key=lambda it: it.stat().st_size), 3000 + 6000 * nth, 2000)
        if not CONTROL:
            remove(c, "n2", "shards")
        c.start(*c.nodes)
        status, body = answer(c, "SELECT count(*), sum(v) FROM t")
        demand(status == 200 and body["rows"] == whole, f"a query gets {status}, and {len(lost(c, 't', 1))} batch is listed as lost")
