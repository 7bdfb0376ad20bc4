"""P53, D65: a user of the folder's group can back up to it after the nodes' own user has, also once it has earlier backups.

CONTROL=1 has the second user make them all.
"""
import os
import shutil
import subprocess

from cases.backups._backups import CONTROL, command
from lab import BINARY, Cluster, case, demand

GROUP, OTHER_USER = 60000, 60001


@case
def _():
    with Cluster(1) as c:
        c.folder.chmod(0o755)
        (folder := c.folder / "nightly").mkdir()
        os.chown(folder, -1, GROUP)
        folder.chmod(0o2775)
        backup = [shutil.copy(BINARY, c.folder), *command(c, "backup", "--to", folder)[1:]]
        c.sql("CREATE TABLE t (n INT)")
        for night in range(3):
            c.save("t", "p", night, f"n\n{night}\n")
            c.sql(f"DELETE FROM t WHERE n < {night}")
            user = {"user": OTHER_USER, "group": GROUP, "extra_groups": []} if CONTROL or night == 2 else {}
            done = subprocess.run(backup, capture_output=True, text=True, umask=0o022, cwd=c.folder, **user)
            demand(done.returncode == 0, f"backup {night} fails: {done.stderr.strip()[-500:]}")
