"""P40, P54, D94: once the upgrade is final, no retraction brings back a row that a CHECK forbids, also if the `restore`
of the release before has brought the table back. CONTROL=1 uses the command of this release."""
import subprocess

from _releases import CONTROL, EARLIER, THIS
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1, binary=EARLIER) as c, Cluster(1) as spare:
        def tool(binary, cluster, *words):
            return subprocess.run([binary, *words, c.folder / "nightly", "--url", cluster.nodes["n0"]["http"]]).returncode

        c.sql("CREATE TABLE t (meter INT PRIMARY KEY, kwh INT)")
        c.save("t", "p", 1, "meter,kwh\n1,-5\n")
        c.save("t", "p", 2, "meter,kwh\n1,5\n")
        c.sql("ALTER TABLE t ADD CHECK (kwh >= 0)")
        assert tool(EARLIER, c, "backup", "--to") == 0
        if tool(THIS if CONTROL else EARLIER, spare, "restore", "--from") == 0:
            status, _ = spare.call("DELETE", "/v1/tables/t/batches/p/2")
            forbidden = spare.rows("SELECT * FROM t WHERE kwh < 0")
            demand(not forbidden, f"the retraction gets {status}, and {forbidden} counts in spite of CHECK (kwh >= 0)")
