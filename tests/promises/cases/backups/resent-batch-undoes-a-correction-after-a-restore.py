"""P1, P28, P54, D69: a correction and a removal in a restored table stay when an older, given-up batch is sent again.

CONTROL=1 makes them in the cluster that was backed up.
"""
import shutil

from _backups import CONTROL, must, tool
from lab import Cluster, case, demand, until

BATCH = "meter,wh\n1,999\n2,20\n"


@case
def _():
    with Cluster(1) as first, Cluster(1) as restored:
        first.sql("CREATE TABLE t (meter INT PRIMARY KEY, wh INT)")
        first.save("t", "collector", 1, BATCH)
        first.kill("n0")
        shutil.rmtree(first.data("n0") / "shards")
        first.start("n0")
        assert until(lambda: tool(first, "cluster give-up", "--table", "t", "--confirm", 1)[0] == 0 and first.healthy(3), 60)
        must(first, "backup", "--to", first.folder / "nightly")
        must(restored, "restore", "--from", first.folder / "nightly")

        c = first if CONTROL else restored
        c.sql("INSERT INTO t VALUES (1, 10), (2, 20)")
        c.sql("DELETE FROM t WHERE meter = 2")
        reply = c.call("PUT", "/v1/tables/t/batches/collector/1", BATCH, content_type="text/csv")
        assert reply[0] in (200, 409), reply
        rows = c.rows("SELECT meter, wh FROM t ORDER BY 1")
        demand(rows == [[1, 10]], f"meter 1 was corrected to 10 and meter 2 deleted; the old batch got {reply}, and the rows are {rows}")
