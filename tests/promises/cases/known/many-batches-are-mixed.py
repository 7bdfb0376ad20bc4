"""P28, P40: a batch can be retracted after an UPDATE, however many others that has met, also after a restore.

CONTROL=1 has a hundred batches.
"""
# Nightly: it takes longer than a few seconds.
from concurrent.futures import ThreadPoolExecutor

from cases.backups._backups import must
from lab import Cluster, case, demand
from _known import CONTROL

BATCHES = 100 if CONTROL else 16_385


@case
def _():
    with Cluster(1) as c, Cluster(1) as spare, ThreadPoolExecutor(32) as pool:
        c.sql("CREATE TABLE t (wh INT)")
        list(pool.map(lambda seq: c.save("t", "p", seq, f"wh\n{seq}\n"), range(BATCHES)))
        c.sql("UPDATE t SET wh = -wh")
        must(c, "backup", "--to", c.folder / "nightly")
        must(spare, "restore", "--from", c.folder / "nightly", seconds=400)
        for it in (c, spare):
            status, reply = it.call("DELETE", "/v1/tables/t/batches/p/1")
            demand(status == 200, f"the retraction gets {status} {reply}")
            rows = it.rows("SELECT count(*), count(*) FILTER (WHERE wh = -1) FROM t")
            demand(rows == [[BATCHES - 1, 0]], f"the retraction leaves {rows}")
