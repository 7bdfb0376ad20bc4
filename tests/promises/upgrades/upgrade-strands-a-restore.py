"""P54, D66: a restore that 02dc40cf has begun is finished by this release, also if a plain view reads a renamed table.

EARLIER names the binary of 02dc40cf. CONTROL=1 makes the view after the rename.
"""
import os
import pathlib
import subprocess
import sys

import lab
from lab import Cluster, case, demand

sys.path.append(str(pathlib.Path(__file__).parents[1] / "cases/backups"))
from _backups import CONTROL, command, must, relay, tool  # noqa: E402

THIS, EARLIER = lab.BINARY, os.path.realpath(os.environ["EARLIER"])


@case
def _():
    lab.BINARY = EARLIER
    with Cluster(1) as c, Cluster(1) as spare:
        folder = c.folder / "nightly"
        c.sql("CREATE TABLE draft AS SELECT 7 AS wh")
        if not CONTROL:
            c.sql("CREATE VIEW v AS SELECT wh FROM draft")
        c.sql("ALTER TABLE draft RENAME TO t")
        if CONTROL:
            c.sql("CREATE VIEW v AS SELECT wh FROM t")
        must(c, "backup", "--to", folder)

        def after(_, body):
            if b"RENAME TO" in body:
                restore.kill()

        restore = subprocess.Popen(command(spare, "restore", "--from", folder, url=relay(spare, after=after)), stderr=subprocess.DEVNULL)
        assert restore.wait(60) == -9
        spare.kill("n0")
        lab.BINARY = THIS
        spare.start("n0")
        assert spare.healthy()
        code, said = tool(spare, "restore", "--from", folder)
        names = [table["name"] for table in spare.insist("GET", "/v1/tables")["tables"]]
        demand(code == 0 and names == ["t"] and spare.rows("SELECT wh FROM v") == [[7]], f"the restore exits with {code}, and leaves {names}: {said}")
