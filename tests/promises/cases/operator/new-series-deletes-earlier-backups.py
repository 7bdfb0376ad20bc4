"""P53, D65: earlier backups stay restorable when a damaged `manifest.json` is moved away, and the next backup is made.

`restore --snapshot` still takes an earlier backup while the manifest is damaged. CONTROL=1 damages and moves nothing.
"""
import re

from cases.operator._backups import CONTROL, must, tool
from lab import Cluster, case, demand


@case
def _():
    with Cluster(3) as c:
        folder = c.folder / "nightly"

        def back_up():
            return re.search(r"snapshot (\d+) is in", must(c, "backup", "--to", folder))[1]

        c.sql("CREATE TABLE t (meter INT)")
        taken = []
        for seq in range(3):
            c.save("t", "p", seq, f"meter\n{seq}\n")
            taken.append(back_up())
        c.sql("DELETE FROM t WHERE meter = 1")
        if not CONTROL:
            manifest = folder / "manifest.json"
            manifest.write_bytes(manifest.read_bytes()[:200])
            code, said = tool(c, "backup", "--to", folder)
            assert code == 1 and "move that one away" in said, said
            must(c, "restore", "--from", folder, "--check", "--snapshot", taken[1])
            manifest.rename(c.folder / "damaged.json")
        code, said = tool(c, "backup", "--to", folder)
        listed = tool(c, "restore", "--from", folder, "--list")[1]
        c.sql("DROP TABLE t PURGE")
        restored, why = tool(c, "restore", "--from", folder, "--snapshot", taken[1])
        demand(restored == 0, f"the backup ends with {code} ({said[-50:]}), --list has {re.findall(r'snapshot (.*?),', listed)}, and {taken[1]} is gone: {why}")
        demand(c.rows("SELECT meter FROM t ORDER BY 1") == [[0], [1]], "the earlier backup has other rows")
