"""P53: a backup finishes though more than `detailed_batches` are saved while it runs. CONTROL=1 keeps the default."""
import itertools
import time

from _backups import CONTROL, relay, tool
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1, epoch_batches=4, **{} if CONTROL else {"detailed_batches": 4}) as c:
        c.sql("CREATE TABLE t AS SELECT 1 AS n")
        parts = itertools.count()

        def before(path, _):
            if path == "/v1/backup/parts" and next(parts) == 0:
                for seq in range(30):
                    c.save("t", "p", seq, "n\n9\n")
                time.sleep(6)
        code, said = tool(c, "backup", "--to", c.folder / "nightly", url=relay(c, before))
        demand(code == 0, f"the backup fails: {said}")
