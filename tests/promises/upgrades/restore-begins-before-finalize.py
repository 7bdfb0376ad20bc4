"""P54: a backup that needs version 12 is restored before `finalize`, or changes nothing. The release before refuses it.

EARLIER names the binary of bb7305f1. CONTROL=1 finalizes first.
"""
import pathlib
import subprocess
import sys

from _releases import EARLIER
from lab import Cluster, case, demand, until

sys.path.append(str(pathlib.Path(__file__).parents[1] / "cases/backups"))
from _backups import CONTROL, must, tool  # noqa: E402


@case
def _():
    with Cluster(1) as c, Cluster(1, binary=EARLIER) as spare:
        c.sql("CREATE TABLE t (day DATE PRIMARY KEY) WITH (time_column = 'day')")
        c.sql("INSERT INTO t VALUES ('2020-01-01')")
        c.sql("ALTER TABLE t SET (retention = '30 days')")
        assert until(lambda: c.rows("SELECT count(*) FROM t") == [[0]], 60), "nothing expired"
        c.sql("ALTER TABLE t SET (retention = 'forever')")
        must(c, "backup", "--to", c.folder / "nightly")
        earlier = subprocess.run([EARLIER, "restore", "--from", c.folder / "nightly", "--url", spare.nodes["n0"]["http"]], capture_output=True, text=True)
        demand(earlier.returncode and "format 6" in earlier.stderr, f"the earlier restore says: {earlier.stderr}")
        spare.kill("n0")
        spare.binary = None
        spare.start("n0")
        assert spare.healthy()
        if CONTROL:
            must(spare, "cluster finalize")
        code, said = tool(spare, "restore", "--from", c.folder / "nightly")
        names = [table["name"] for table in spare.insist("GET", "/v1/tables")["tables"]]
        demand(code == 0 or not names and not CONTROL, f"the restore leaves {names}: {said}")
