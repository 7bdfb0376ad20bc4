"""P31: 02dc40cf retracts a batch, inserts a row and makes a backup. After this release has restored it, the retraction can
be repeated. CONTROL=1 inserts nothing."""
import subprocess

from _releases import CONTROL, EARLIER, THIS
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1, binary=EARLIER) as c, Cluster(1) as spare:
        c.sql("CREATE TABLE t (n INT)")
        c.save("t", "p", 1, "n\n1\n")
        c.insist("DELETE", "/v1/tables/t/batches/p/1")
        if not CONTROL:
            c.sql("INSERT INTO t VALUES (2)")
        for binary, words, cluster in (EARLIER, ["backup", "--to"], c), (THIS, ["restore", "--from"], spare):
            subprocess.run([binary, *words, c.folder / "nightly", "--url", cluster.nodes["n0"]["http"]], check=True, capture_output=True)
        status, reply = spare.call("DELETE", "/v1/tables/t/batches/p/1")
        demand(status == 200, f"the repeated retraction gets {status} {reply}")
