"""P54: a backup that needs version 11 is restored before `finalize`, or changes nothing.

EARLIER names the binary of 02dc40cf. CONTROL=1 finalizes first.
"""
import pathlib
import sys

from _releases import EARLIER
from lab import Cluster, case, demand

sys.path.append(str(pathlib.Path(__file__).parents[1] / "cases/backups"))
from _backups import CONTROL, must, tool  # noqa: E402


@case
def _():
    with Cluster(1) as c, Cluster(1, binary=EARLIER) as spare:
        c.sql("CREATE TABLE t (meter INT PRIMARY KEY, wh INT)")
        c.sql("INSERT INTO t VALUES (7, 0)")
        c.sql("UPDATE t SET wh = 1")
        c.sql("ALTER TABLE t ADD CHECK (wh > 0)")
        must(c, "backup", "--to", c.folder / "nightly")
        spare.kill("n0")
        spare.binary = None
        spare.start("n0")
        assert spare.healthy()
        if CONTROL:
            must(spare, "cluster finalize")
        code, said = tool(spare, "restore", "--from", c.folder / "nightly")
        names = [table["name"] for table in spare.insist("GET", "/v1/tables")["tables"]]
        demand(code == 0 or not names, f"the restore leaves {names}: {said}")
