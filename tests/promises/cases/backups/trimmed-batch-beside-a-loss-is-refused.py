"""P4, P54: sealed keyed batches are given up and sent again, and each loses a row to a DELETE. Their replays are
duplicates, also after a restore. CONTROL=1 gives nothing up."""
# Nightly: it takes longer than a few seconds.
import shutil
import time

from _backups import CONTROL, must, tool
from lab import Cluster, case, demand, until

BATCHES = [f"meter,wh\n{seq},1\n{100 + seq},1\n" for seq in range(24)]


@case
def _():
    with Cluster(1, epoch_batches=4) as c, Cluster(1) as spare:
        c.sql("CREATE TABLE t (meter INT PRIMARY KEY, wh INT)")
        c.save("t", "p", 0, BATCHES[0])
        if not CONTROL:
            c.kill("n0")
            shutil.rmtree(c.data("n0") / "shards")
            c.start("n0")
            assert until(lambda: tool(c, "cluster give-up", "--table", "t", "--confirm", 1)[0] == 0, 60)
        for seq, batch in enumerate(BATCHES):
            c.save("t", "p", seq, batch)
        time.sleep(12)
        c.sql("DELETE FROM t WHERE meter >= 100")
        must(c, "backup", "--to", c.folder / "nightly")
        must(spare, "restore", "--from", c.folder / "nightly")
        for seq, batch in enumerate(BATCHES):
            status, reply = spare.call("PUT", f"/v1/tables/t/batches/p/{seq}", batch, content_type="text/csv")
            demand(status == 200 and reply["duplicate"], f"the replay of a batch of the snapshot gets {status} {reply}")
        demand(spare.rows("SELECT count(*) FROM t") == [[24]], "deleted rows are back")
