"""P43, P44, P45: a restore of a copy from before the upgrade breaks off after one file. The node runs, and catches up from the others.

CONTROL=1 takes the copy after the upgrade.
"""
import shutil

from _releases import CONTROL, EARLIER, THIS, last_words, try_start, use
from lab import Cluster, case, demand


@case
def _():
    use(EARLIER)
    with Cluster(3) as c:
        c.sql("CREATE TABLE t (n INT)")
        for seq in range(20):
            c.save("t", "p", seq, "n\n1\n")
        c.kill(*c.nodes)
        copy = shutil.copytree(c.data("n1"), c.folder / "before")
        use(THIS)
        c.start(*c.nodes)
        assert c.healthy()
        c.kill("n1")
        if CONTROL:
            copy = shutil.copytree(c.data("n1"), c.folder / "after")
        file = next(path for path in copy.glob("shards/0-*/*") if path.suffix in (".log", ".segment"))
        shutil.copyfile(file, c.data("n1") / file.relative_to(copy))
        try_start(c, "n1")
        demand(c.healthy(20) and c.alive("n1"), f"it does not recover: {last_words(c)}")
        demand(c.rows("SELECT count(*) FROM t WHERE n % 2 = 1", "n1") == [[20]], "it answers wrongly")
