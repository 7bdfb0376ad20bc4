"""P53, docs/backup.md: two users who may both write a folder can each back up to it. CONTROL=1 runs both backups as one."""
import pathlib
import shutil
import subprocess
import tempfile

from _review import CONTROL
from lab import BINARY, Cluster, case, demand


@case
def _():
    with Cluster(1) as c, tempfile.TemporaryDirectory() as name:
        (folder := pathlib.Path(name) / "nightly").mkdir()
        for open_to_all in folder, folder.parent:
            open_to_all.chmod(0o777)
        command = [shutil.copy(BINARY, name), "backup", "--url", f"http://{c.nodes['n0']['http']}", "--to", folder]
        c.sql("CREATE TABLE t AS SELECT 7 AS wh")
        subprocess.run(command, capture_output=True, user="nobody" if CONTROL else None, umask=0o022, cwd=name, check=True)
        second = subprocess.run(command, capture_output=True, text=True, user="nobody", cwd=name)
        demand(second.returncode == 0, f"the second user's backup fails: {second.stderr.strip().rpartition('/')[2]}")
