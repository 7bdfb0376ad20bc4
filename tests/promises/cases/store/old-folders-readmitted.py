"""P1, P43, X15: if every replica is put back from before an erasure, the steps in operations.md bring back all that the copies have."""
# Nightly: it takes longer than a few seconds.
import shutil

from _disk import answer, csv, erased, flushed, noise
from lab import Cluster, case, demand, until


@case
def body():
    with Cluster(3, erase_within_ms=3000) as c:
        c.sql("CREATE TABLE t (id BIGINT, v BIGINT, home TEXT) WITH (cluster_by = 'home')")
        save = lambda seq, rows: c.save("t", "p", seq, csv("id,v,home", [(*row, "north") for row in noise(seq, rows, seq * 5000)]))
        for seq in range(10):
            save(seq, 5000)
        flushed(c)
        # This one is too small to leave the log.
        save(10, 10)
        assert c.healthy()
        c.kill(*c.nodes)
        for node in c.nodes:
            shutil.copytree(c.data(node) / "shards", c.folder / f"{node}-shards")
        c.start(*c.nodes)
        delete = "DELETE FROM t WHERE id IN (7, 50001)"
        assert answer(c, "SELECT count(v) FROM t") == [[50_010]]
        c.sql(delete)
        erased(c)

        c.kill(*c.nodes)
        for node in c.nodes:
            shutil.rmtree(c.data(node) / "shards")
            shutil.copytree(c.folder / f"{node}-shards", c.data(node) / "shards")
        c.start(*c.nodes)
        rows = answer(c, "SELECT count(v) FROM t", 10)
        demand(isinstance(rows, str), f"the old folders answer {rows} before they are readmitted")

        for segment in c.data("n1").glob("shards/*/*.segment"):
            (segment.parent / "readmit").touch()
        rows = answer(c, "SELECT count(v) FROM t", 90)
        demand(rows == [[50_010]], f"the copies have 50,010 rows, and the readmitted folder answers {rows}")
        demand(c.healthy(90), f"the other replicas are not filled: {c.state()}")
        c.kill(*c.nodes)
        c.start(*c.nodes)
        assert answer(c, "SELECT count(v) FROM t") == [[50_010]]
        c.sql(delete)
        erased(c)
        for node in c.nodes:
            rows = answer(c, "SELECT count(v) FROM t", node=node)
            demand(rows == [[50_008]], f"after the second DELETE, {node} answers {rows}")
        demand(until(lambda: not any(it["files_set_aside"] for it in c.state()["nodes"]), 60), "old files stay set aside")
