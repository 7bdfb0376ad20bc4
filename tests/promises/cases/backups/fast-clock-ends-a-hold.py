"""P54, D66: a backup keeps the files of a restore that ran a second ago, also if its machine's clock is two days ahead of the folder's.

The table was purged by mistake, so those files are its last copy. CONTROL=1 leaves the clock right.
"""
import os
import subprocess

from _backups import CONTROL, command, interrupted_restore, must, tool
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c, Cluster(1) as spare:
        folder = c.folder / "nightly"
        c.sql("CREATE TABLE t AS SELECT 7 AS wh")
        must(c, "backup", "--to", folder)
        c.sql("DROP TABLE t PURGE")
        interrupted_restore(spare, folder)

        env = os.environ | ({} if CONTROL else c.clock("+2d") | {"NO_FAKE_STAT": "1"})
        subprocess.run(command(c, "backup", "--to", folder), env=env, capture_output=True)
        code, _ = tool(spare, "restore", "--from", folder)
        status, files = spare.ask("SELECT wh FROM t")[0], list(folder.rglob("*.parquet"))
        demand(status == 200, f"the second restore exits with {code}, the table gets a {status}, and the backup has {len(files)} of its files")
