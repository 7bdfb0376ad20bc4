"""P53, P54: after `readmit`, a restore answers as the cluster did at the backup. CONTROL=1 puts nothing back."""
import pathlib
import shutil
import sys

from _backups import CONTROL, must
from lab import Cluster, case, demand, until

sys.path.append(str(pathlib.Path(__file__).parent.parent / "replicas"))
from _replicas import files, flushed, is_erased, noise


@case
def _():
    with Cluster(3, erase_within_ms=3000) as c, Cluster(1) as spare:
        c.sql("CREATE TABLE t (id BIGINT, v BIGINT)")
        for seq in range(4):
            c.save("t", "p", seq, noise(seq))
        flushed(c)
        for node in c.nodes:
            shutil.copytree(c.data(node) / "shards", c.folder / f"{node}.old")
        c.sql("DELETE FROM t WHERE id = 7")
        c.insist("DELETE", "/v1/tables/t/batches/p/3")
        assert until(lambda: is_erased(c), 90)
        c.kill(*c.nodes)
        for node in [] if CONTROL else c.nodes:
            shutil.rmtree(c.data(node) / "shards")
            shutil.copytree(c.folder / f"{node}.old", c.data(node) / "shards")
        (files(c, "n1", "*.segment")[0].parent / "readmit").touch()
        c.start(*c.nodes)
        assert c.healthy()
        must(c, "backup", "--to", c.folder / "nightly")
        must(spare, "restore", "--from", c.folder / "nightly")
        counts = [it.rows("SELECT count(v), sum(id) FROM t", cache=False) for it in (c, spare)]
        demand(counts[0] == counts[1], f"the cluster answers {counts[0]}, and its restored backup {counts[1]}")
