"""P28, P54: a meter is deleted from a restored table. After another backup and restore, the replay of a batch that
was given up before the first brings none of its rows back. CONTROL=1 replays it without the second restore."""
import shutil

from _backups import CONTROL, must, tool
from lab import Cluster, case, demand, until

BATCH = "meter,wh\n7,1\n8,1\n"


@case
def _():
    with Cluster(1) as first, Cluster(1) as second, Cluster(1) as third:
        first.sql("CREATE TABLE t (meter INT, wh INT)")
        first.save("t", "p", 1, BATCH)
        first.kill("n0")
        shutil.rmtree(first.data("n0") / "shards")
        first.start("n0")
        assert until(lambda: tool(first, "cluster give-up", "--table", "t", "--confirm", 1)[0] == 0, 60)
        first.save("t", "p", 2, "meter,wh\n7,2\n8,2\n")
        must(first, "backup", "--to", first.folder / "nightly")
        must(second, "restore", "--from", first.folder / "nightly")
        second.sql("DELETE FROM t WHERE meter = 7")
        must(second, "backup", "--to", second.folder / "nightly")
        must(third, "restore", "--from", second.folder / "nightly")

        c = second if CONTROL else third
        status, _ = c.call("PUT", "/v1/tables/t/batches/p/1", BATCH, content_type="text/csv")
        back = c.rows("SELECT * FROM t WHERE meter = 7")
        demand(not back, f"the replay gets a {status}, and the deleted meter has {back}")
