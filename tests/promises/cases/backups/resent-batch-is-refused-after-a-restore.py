"""P4, P54: a keyed batch is given up, sent again, and loses a row to a DELETE. Its replay is a duplicate, also after a
restore. CONTROL=1 gives nothing up."""
import shutil

from _backups import CONTROL, must, tool
from lab import Cluster, case, demand, until

BATCH = "meter,wh\n7,1\n8,1\n"


@case
def _():
    with Cluster(1) as c, Cluster(1) as spare:
        c.sql("CREATE TABLE t (meter INT PRIMARY KEY, wh INT)")
        c.save("t", "p", 1, BATCH)
        if not CONTROL:
            c.kill("n0")
            shutil.rmtree(c.data("n0") / "shards")
            c.start("n0")
            assert until(lambda: tool(c, "cluster give-up", "--table", "t", "--confirm", 1)[0] == 0, 60)
            c.save("t", "p", 1, BATCH)
        c.sql("DELETE FROM t WHERE meter = 7")
        assert c.save("t", "p", 1, BATCH)["duplicate"]
        must(c, "backup", "--to", c.folder / "nightly")
        must(spare, "restore", "--from", c.folder / "nightly")
        status, reply = spare.call("PUT", "/v1/tables/t/batches/p/1", BATCH, content_type="text/csv")
        demand(status == 200 and reply["duplicate"], f"the replay of a batch of the snapshot gets {status} {reply}")
