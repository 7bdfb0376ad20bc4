"""P1, P53: the backup that follows a give-up does not delete the last copy of those batches. CONTROL=1 leaves that backup out."""
import shutil

from _backups import CONTROL, must, tool
from lab import Cluster, case, demand, until


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (n INT)")
        c.save("t", "p", 1, "n\n7\n")
        must(c, "backup", "--to", c.folder / "nightly")
        c.kill("n0")
        shutil.rmtree(c.data("n0") / "shards")
        c.start("n0")
        assert until(lambda: tool(c, "cluster give-up", "--table", "t", "--confirm", 1)[0] == 0, 60)
        if not CONTROL:
            tool(c, "backup", "--to", c.folder / "nightly")
        must(c, "backup", "--to", c.folder / "other")
        c.sql("DROP TABLE t")
        must(c, "restore", "--from", c.folder / "nightly")
        demand(c.rows("SELECT n FROM t") == [[7]], "the backup no longer has the batch")
