"""A table whose keys all differ needs no marks, so its list of superseded rows is worked out on a full disk too.

A node with 3.5 million text keys starts without that list. CONTROL=1 leaves the disk its space.
"""
# Nightly: it takes longer than a few seconds.
import os
import shutil

from lab import Cluster, case, demand, until
from _saving import on_small_disk

ROWS = 3_500_000


@case
def _():
    with Cluster(1, memory_bytes=256 << 20) as c:
        def total():
            status, body = c.ask("SELECT count(*) FROM t", timeout_ms=5000)
            return status == 200 and body["rows"]

        on_small_disk(c, "n0", 300)
        assert c.healthy()
        c.sql("CREATE TABLE t (event TEXT PRIMARY KEY, wh BIGINT)")
        for seq in range(ROWS // 100_000):
            c.save("t", "p", seq, "event,wh\n" + "".join(f"e{seq}-{nth},1\n" for nth in range(100_000)))
        c.kill("n0")
        for folder in c.data("n0").glob("shards/*/superseded"):
            shutil.rmtree(folder)
        if not os.environ.get("CONTROL"):
            (c.data("n0") / "ballast").write_bytes(bytes(shutil.disk_usage(c.data("n0")).free - (2 << 20)))
        c.start("n0")
        until(lambda: total() or "superseded rows is held up" in c.log("n0"), 300)
        rows = until(total, 30)
        demand(rows == [[ROWS]], f"the answer is {rows}: {c.state()['problems']}")
