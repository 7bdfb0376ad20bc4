"""Wrote the folders `renamed`, `forgotten`, `parted` and `trimmed`.

Run it with the binary of commit 516628f: `TALLYFOLD=BINARY tests/promises/run THIS_FILE`.
"""

import shutil
import time
from pathlib import Path

from lab import Cluster, until

HERE = Path(__file__).parent


def keep(source: Path, name: str) -> None:
    shutil.rmtree(HERE / name, ignore_errors=True)
    shutil.copytree(source, HERE / name, ignore=shutil.ignore_patterns("sorts", "summaries", "delta-bases*"))


def go_back(c: Cluster, copy: Path) -> None:
    shutil.rmtree(c.data("n0"))
    shutil.copytree(copy, c.data("n0"))
    c.cli("up")


def fork(c: Cluster) -> Path:
    """Restarts the node, and gives a copy of its folder from which another history can begin."""
    c.cli("down")
    copy = shutil.copytree(c.data("n0"), c.folder / "n0/copy")
    c.cli("up")
    return copy


def erase(c: Cluster, where: str) -> None:
    c.sql(f"DELETE FROM t WHERE {where}")
    assert until(lambda: c.rows("SELECT bool_and(done) FROM system.erasures") == [[True]], 90)


# `prices` has the row 1 at the snapshot in `as-of`, and its name then passes to a table that has the row 2.
with Cluster(1) as c:
    for table, row in (("prices", 1), ("next", 2)):
        c.sql(f"CREATE TABLE {table} (v INT)")
        snapshot = c.save(table, "p", 1, f"v\n{row}\n")["snapshot"]
    c.sql("ALTER TABLE prices RENAME TO former, ADD COLUMN w INT")
    c.sql("ALTER TABLE next RENAME TO prices, ADD COLUMN w INT")
    c.cli("down")
    keep(c.data("n0"), "renamed/data")
    (HERE / "renamed/as-of").write_text(str(snapshot))

# The ledger has sealed eight batches with the row 1. The store is of a history in which they had the
# row 1000, and the manifests are gone.
with Cluster(1, epoch_batches=1) as c:
    c.sql("CREATE TABLE t (v INT)")
    start = fork(c)
    for row in (1000, 1):
        for seq in range(8):
            c.save("t", "p", seq, f"v\n{row}\n")
        time.sleep(12)
        c.cli("down")
        if row == 1000:
            other = shutil.copytree(c.data("n0") / "shards", c.folder / "n0/other")
            go_back(c, start)
    for part in ("manifests", "shards"):
        shutil.rmtree(c.data("n0") / part)
    shutil.copytree(other, c.data("n0") / "shards")
    keep(c.data("n0"), "forgotten")

# Two histories have the rows 1 to 4. `abandoned-ledger` has erased 1, and `data` has only erased a later row.
with Cluster(1, erase_within_ms=600) as c:
    c.sql("CREATE TABLE t (v INT)")
    c.sql("CREATE TABLE untouched (v INT)")
    for table in ("t", "untouched"):
        c.save(table, "p", 1, "v\n1\n2\n3\n4\n")
    start = fork(c)
    erase(c, "v = 1")
    c.cli("down")
    keep(c.data("n0") / "ledger", "parted/abandoned-ledger")
    go_back(c, start)
    for seq in range(2, 12):
        c.save("t", "p", seq, "v\n5\n")
    erase(c, "v = 5")
    c.cli("down")
    keep(c.data("n0"), "parted/data")

# Three holders have 700 rows of a batch of 900. `earlier` has their segment as it was with 800.
with Cluster(3, erase_within_ms=600) as c:
    c.sql("CREATE TABLE t (v INT)")
    c.save("t", "p", 1, "v\n" + "".join(f"{row}\n" for row in range(900)))
    erase(c, "v >= 800")
    (segment,) = c.data("n0").glob("shards/*/*.segment")
    shutil.rmtree(HERE / "trimmed", ignore_errors=True)
    (HERE / "trimmed/earlier").mkdir(parents=True)
    shutil.copy(segment, HERE / "trimmed/earlier")
    erase(c, "v >= 700")
    c.kill(*c.nodes)
    for node in c.nodes:
        keep(c.data(node), f"trimmed/{node}")
