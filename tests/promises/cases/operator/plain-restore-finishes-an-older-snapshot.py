"""P54, D66: `restore` without `--snapshot` takes the newest backup, or refuses, also after a restore of an older one was stopped.

CONTROL=1 does not begin the older restore.
"""
import re
import subprocess

from cases.operator._backups import CONTROL, command, must, relay, tool
from lab import Cluster, case, demand


@case
def _():
    with Cluster(3) as c:
        folder = c.folder / "nightly"
        c.sql("CREATE TABLE t (meter INT)")
        c.save("t", "p", 1, "meter\n1\n2\n")
        old = re.search(r"snapshot (\d+) is in", must(c, "backup", "--to", folder))[1]
        c.sql("DELETE FROM t WHERE meter = 1")
        c.save("t", "p", 2, "meter\n3\n4\n")
        must(c, "backup", "--to", folder)
        c.sql("DROP TABLE t PURGE")

        def before(path, _):
            if is_batch := path.startswith("/v1/restore/batch"):
                restore.kill()
            return is_batch

        if not CONTROL:
            restore = subprocess.Popen(command(c, "restore", "--from", folder, "--snapshot", old, url=relay(c, before)), stderr=subprocess.DEVNULL)
            assert restore.wait(60) == -9
        code, said = tool(c, "restore", "--from", folder)
        if code:
            return demand(not CONTROL and "--snapshot" in said, f"the restore fails: {said}")
        rows = c.rows("SELECT meter FROM t ORDER BY 1")
        demand(rows == [[2], [3], [4]], f"the newest backup has the meters 2, 3 and 4, and its restore gives {rows}: {said}")
