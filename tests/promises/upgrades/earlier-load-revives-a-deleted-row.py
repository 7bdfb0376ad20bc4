"""P28, D46: a file is loaded in two runs, a row of the second is deleted, and all is given up. The earlier release's `load`
then brings no deleted row back into this release's cluster. CONTROL=1 has the cluster on the earlier release too."""
import pathlib
import subprocess
import sys

from _releases import CONTROL, EARLIER, use
from lab import Cluster, case, demand

sys.path.append(str(pathlib.Path(__file__).parent.parent / "cases" / "connectors"))

from _losses import lose  # noqa: E402


@case
def _():
    if CONTROL:
        use(EARLIER)
    with Cluster(3) as c:
        c.sql("CREATE TABLE t (n INT, ts TIMESTAMP) WITH (time_column = 'ts')")
        file = c.folder / "rows.csv"
        load = [EARLIER, "load", "t", file, "--url", c.nodes["n0"]["http"]]
        for rows in "1,2026-01-01\n", "1,2026-01-01\n2,2026-02-01\n":
            file.write_text(f"n,ts\n{rows}")
            subprocess.run(load, check=True)
        c.sql("DELETE FROM t WHERE ts >= '2026-02-01'")
        lose(c, "*")
        code = subprocess.run(load, check=False).returncode
        demand([2] not in c.rows("SELECT n FROM t"), f"the deleted row counts again, and load exits with {code}")
