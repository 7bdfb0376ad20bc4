"""P1, X36: two copies in logs mend each other also where the hole in one begins just where that in the other ends.

CONTROL=1 leaves 4 KB between the holes.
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
            overwrite(max(files(c, node, "*.log"), key=lambda it: it.stat().st_size), 3000 + (6000 if CONTROL else 2000) * nth, 2000)
        remove(c, "n2", "shards")
        c.start(*c.nodes)
        status, body = answer(c, "SELECT count(*), sum(v) FROM t")
        demand(status == 200 and body["rows"] == whole, f"a query gets {status}, and {len(lost(c, 't', 1))} batch is listed as lost")
