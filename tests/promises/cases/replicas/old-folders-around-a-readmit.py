"""P13, P28, P32: a DELETE, its erasure and a readmission come in each order, and no folder from any step changes an
answer when it is put back later. The tables have a key or none, and their old rows are in the log or in a segment.

ORDERS picks some orders, such as DRE.
"""
# Nightly: it takes longer than a few seconds.
import os

from cases.replicas._old_shards import keep, put_back
from lab import Cluster, case, demand, until

TABLES = {"logged": "", "logged_keys": "PRIMARY KEY", "flushed": "", "flushed_keys": "PRIMARY KEY"}


def delete(c, id, tables=TABLES):
    for table in tables:
        c.sql(f"DELETE FROM {table} WHERE id = {id}")


def restart(c, within_ms):
    c.cli("down")
    c.cli("up", f"--set=erase_within_ms={within_ms}")
    assert c.healthy()


def erase(c):
    restart(c, 3000)
    is_done = lambda: c.ask("SELECT bool_and(done) FROM system.erasures")[1].get("rows") == [[True]]
    demand(until(is_done, 60), "an erasure does not end")
    restart(c, 3_600_000)


def readmit(c):
    c.kill(*c.nodes)
    for node in c.nodes:
        put_back(c, node, "older", readmit=node == "n0")
    c.start(*c.nodes)
    assert c.healthy()


def check(c, right, when):
    for table in TABLES:
        found = [c.rows(f"SELECT id FROM {table} WHERE id % 500 = 0 ORDER BY id", node, cache=False) for node in c.nodes]
        demand(found == [[[id] for id in sorted(right)]] * 3, f"{when}, {table} has {found} instead of {right}")


def follow(order):
    with Cluster(3, erase_within_ms=3_600_000) as c:
        assert c.healthy()
        for table, key in TABLES.items():
            c.sql(f"CREATE TABLE {table} (id BIGINT {key}, v INT)")
            c.save(table, "p", 0, "id,v\n" + "".join(f"{id},1\n" for id in range(1000)))
        # An erasure leaves its table's rows in a segment.
        delete(c, 1, ["flushed", "flushed_keys"])
        erase(c)
        keep(c, "older")
        delete(c, 0)
        erase(c)
        keep(c, "newer")
        right, kept = {500}, ["older", "newer"]
        for done in (order[:1], order[:2], order):
            if done[-1] == "D":
                delete(c, 500)
                right -= {500}
            elif done[-1] == "E":
                erase(c)
            else:
                readmit(c)
                right |= {0, 500} if "E" in done else {0}
            check(c, right, f"after {done}")
            keep(c, done)
            for name in reversed(kept if "R" in done else []):
                for node in ("n0", "n2"):
                    c.kill(node)
                    put_back(c, node, name)
                    c.start(node)
                    assert c.healthy()
                    check(c, right, f"after {done}, with the folder {name} on {node}")
            kept.append(done)


@case
def _():
    for order in os.environ.get("ORDERS", "DRE RDE DER").split():
        follow(order)
