"""P4, P54, D81: before `finalize`, a keyed table with a widened column is backed up, and bb7305f1 restores that. A replay
is a duplicate. CONTROL=1 widens nothing."""
import subprocess

from _releases import CONTROL, EARLIER, THIS, use
from lab import Cluster, case, demand


@case
def _():
    use(EARLIER)
    with Cluster(1) as c, Cluster(1) as spare:
        c.sql("CREATE TABLE t (meter INT PRIMARY KEY, wh INT)")
        c.save("t", "p", 1, "meter,wh\n1,10\n")
        if not CONTROL:
            c.sql("ALTER TABLE t ALTER wh TYPE BIGINT")
        c.kill("n0")
        use(THIS)
        c.start("n0")
        assert c.healthy()
        for binary, words, cluster in (THIS, ["backup", "--to"], c), (EARLIER, ["restore", "--from"], spare):
            subprocess.run([binary, *words, c.folder / "nightly", "--url", cluster.nodes["n0"]["http"]], check=True, capture_output=True)
        status, reply = spare.call("PUT", "/v1/tables/t/batches/p/1", "meter,wh\n1,10\n", content_type="text/csv")
        demand(status == 200 and reply["duplicate"], f"the replay of a batch of the snapshot gets {status} {reply}")
