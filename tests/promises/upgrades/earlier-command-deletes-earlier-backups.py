"""P53, D65, D81: a replaced backup stays restorable, also if the `backup` of the release before runs once amid the upgrade.

EARLIER names the binary of bb7305f1. CONTROL=1 makes the third backup with this release too.
"""
import re

from cases.operator._backups import must, tool
from lab import Cluster, case, demand
from _releases import CONTROL, EARLIER, THIS, use


@case
def _():
    use(EARLIER)
    with Cluster(3) as c:
        folder = c.folder / "nightly"
        c.sql("CREATE TABLE t (meter INT)")
        assert c.healthy()
        c.kill(*c.nodes)
        use(THIS)
        c.start(*c.nodes)
        assert c.healthy()
        taken = []
        for seq in range(2):
            c.save("t", "p", seq, f"meter\n{seq}\n")
            taken.append(re.search(r"snapshot (\d+) is in", must(c, "backup", "--to", folder))[1])
        c.sql("DELETE FROM t WHERE meter = 0")
        use(THIS if CONTROL else EARLIER)
        code, said = tool(c, "backup", "--to", folder)
        use(THIS)
        listed = re.findall(r"snapshot (\d+),", must(c, "restore", "--from", folder, "--list"))
        restored, why = tool(c, "restore", "--from", folder, "--check", "--snapshot", taken[0])
        demand(restored == 0, f"the third backup ends with {code} ({said[-50:]}), --list has {listed}, and {taken[0]} is gone: {why}")
