"""A small table whose shards are copied, and put back after erasures."""
import shutil

from lab import until


def erase(c, condition):
    """Deletes some rows, and says whether their erasure ends."""
    c.sql(f"DELETE FROM t WHERE {condition}")
    return until(lambda: c.ask("SELECT bool_and(done) FROM system.erasures")[1].get("rows") == [[True]], 45)


def fill(c):
    """Saves 1,000 rows, and gives the holders of their partition."""
    assert c.healthy()
    c.sql("CREATE TABLE t (id BIGINT)")
    c.save("t", "p", 0, "id\n" + "".join(f"{id}\n" for id in range(1000)))
    partition = c.insist("GET", "/v1/tables/t/batches")["partition"]
    return next(it["replicas"] for it in c.state()["partitions"] if it["id"] == partition)


def keep(c, name):
    """Copies the shards of all nodes, while they are stopped."""
    assert c.healthy()
    c.cli("down")
    for node in c.nodes:
        shutil.copytree(c.data(node) / "shards", c.folder / f"{node}.{name}")
    c.start(*c.nodes)
    assert c.healthy()


def put_back(c, node, name, readmit=False):
    shutil.rmtree(c.data(node) / "shards")
    shutil.copytree(c.folder / f"{node}.{name}", c.data(node) / "shards")
    for folder in (c.data(node) / "shards").glob("*-*-*") if readmit else []:
        (folder / "readmit").touch()


def counts(c):
    """What each gateway counts, from the replica in its own site."""
    return [c.rows("SELECT count(id) FROM t WHERE id % 1000 = id", node, cache=False)[0][0] for node in ("n0", "n1", "n2")]
