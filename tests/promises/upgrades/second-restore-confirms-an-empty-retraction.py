"""P28: 02dc40cf updates all rows of a table. It is backed up and restored, and later once more, both times by this release.
A batch's retraction takes its rows or is refused. CONTROL=1 restores only once."""
import subprocess

from _releases import CONTROL, EARLIER, THIS
from lab import Cluster, case, demand


def tool(binary, c, *words):
    subprocess.run([binary, *words, "--url", c.nodes["n0"]["http"]], check=True, capture_output=True)


@case
def _():
    with Cluster(3, binary=EARLIER) as c, Cluster(1) as spare:
        c.sql("CREATE TABLE t (meter INT, wh INT)")
        for meter in range(12):
            c.save("t", f"p{meter}", 1, "meter,wh\n" + "".join(f"{meter},{n}\n" for n in range(2000)))
        c.sql("UPDATE t SET wh = wh + 1")
        tool(EARLIER, c, "backup", "--to", c.folder / "first")
        tool(THIS, spare, "restore", "--from", c.folder / "first")
        if not CONTROL:
            tool(THIS, spare, "backup", "--to", c.folder / "second")
            spare.sql("DROP TABLE t")
            tool(THIS, spare, "restore", "--from", c.folder / "second")
        for meter in range(12):
            status, _ = spare.call("DELETE", f"/v1/tables/t/batches/p{meter}/1")
            left = spare.rows(f"SELECT count(*) FROM t WHERE meter = {meter}")[0][0]
            demand(status == 409 or not left, f"the retraction of p{meter}/1 gets {status}, and {left} of its rows still count")
