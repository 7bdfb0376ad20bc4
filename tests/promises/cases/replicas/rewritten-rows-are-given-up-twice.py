"""P27, P49: a partial answer, and one after a give-up, name no more rows as lacking than the table had.

A column is added with a default, and all copies are destroyed. CONTROL=1 adds it without one.
"""
from _replicas import CONTROL, answer, give_up, lost, noise, remove
from lab import Cluster, case, demand


@case
def _():
    with Cluster(3) as c:
        c.sql("CREATE TABLE t (id BIGINT, v BIGINT)")
        c.save("t", "p", 0, noise(0, 10))
        c.sql("ALTER TABLE t ADD quality INT" + ("" if CONTROL else " DEFAULT 1"))
        c.kill(*c.nodes)
        for node in c.nodes:
            remove(c, node, "shards")
        c.start(*c.nodes)
        assert lost(c, "t")
        entries = c.sql("SELECT sum(v) FROM t", on_unreachable="partial")["missing"]
        give_up(c, "t")
        entries += answer(c, "SELECT sum(v) FROM t")[1]["given_up"]
        sizes = [(it["batches"], it.get("rows")) for it in entries]
        demand(all(rows in (10, None) for _, rows in sizes), f"of one batch of 10 rows, these batches and rows are missing, and then given up: {sizes}")
