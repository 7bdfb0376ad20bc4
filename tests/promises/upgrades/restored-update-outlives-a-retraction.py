"""P28: 02dc40cf updates all rows of a table and makes a backup. After this release has restored it, a batch's retraction
takes its rows or is refused. CONTROL=1 updates only one row."""
import subprocess

from _releases import CONTROL, EARLIER, THIS
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1, binary=EARLIER) as c, Cluster(1) as spare:
        c.sql("CREATE TABLE t (meter INT, wh INT)")
        c.save("t", "p", 1, "meter,wh\n1,10\n" + "".join(f"2,{n}\n" for n in range(20_000)))
        c.save("t", "p", 2, "meter,wh\n3,30\n")
        c.sql(f"UPDATE t SET wh = wh + 1 {'WHERE meter = 1' if CONTROL else ''}")
        for binary, words, cluster in (EARLIER, ["backup", "--to"], c), (THIS, ["restore", "--from"], spare):
            subprocess.run([binary, *words, c.folder / "nightly", "--url", cluster.nodes["n0"]["http"]], check=True, capture_output=True)
        status, _ = spare.call("DELETE", "/v1/tables/t/batches/p/1")
        left = spare.rows("SELECT count(*) FROM t WHERE meter < 3")[0][0]
        demand(status == 409 or not left, f"the retraction gets {status}, and {left} rows of the batch still count")
