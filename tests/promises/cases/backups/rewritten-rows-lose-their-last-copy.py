"""P1, P49: rows are backed up, and an UPDATE rewrites them into another partition, whose copies are lost and given up.
The next backup keeps the last copy of those rows. CONTROL=1 backs up after the UPDATE."""
import shutil

from _backups import CONTROL, must, tool
from lab import Cluster, case, demand, until


@case
def _():
    with Cluster(6) as c, Cluster(1) as spare:
        def shards():
            return {path for node in c.nodes for path in c.data(node).glob("shards/*-*")}

        folder = c.folder / "nightly"
        c.sql("CREATE TABLE t (n INT)")
        c.save("t", "p", 1, "n\n1\n2\n3\n", node="n4")
        must(c, "backup", "--to", folder)
        assert c.healthy()
        earlier = shards()
        c.sql("UPDATE t SET n = n + 1")
        if CONTROL:
            must(c, "backup", "--to", folder)
        assert c.healthy()
        c.kill(*c.nodes)
        assert shards() - earlier, "the rows have stayed in their partition"
        for path in shards() - earlier:
            shutil.rmtree(path)
        c.start(*c.nodes)
        assert until(lambda: "are given up" in tool(c, "cluster give-up", "--table", "t", "--confirm", 1)[1], 60)
        said = must(c, "backup", "--to", folder)
        must(spare, "restore", "--from", next(folder.glob("kept/*"), folder))
        kept = spare.rows("SELECT count(*) FROM t")[0][0]
        demand(kept == 3, f"the backup had the last copy of 3 confirmed rows, and the next leaves {kept}: {said}")
