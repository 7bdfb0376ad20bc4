"""P28, D89: the retraction of a given-up batch takes the rows that an UPDATE had moved, however many batches that has met.

CONTROL=1 has a hundred batches.
"""
# Nightly: it takes longer than a few seconds.
from concurrent.futures import ThreadPoolExecutor

from cases.replicas._replicas import files, flushed, give_up
from lab import Cluster, case, demand
from _known import CONTROL

BATCHES = 100 if CONTROL else 16_385


@case
def _():
    with Cluster(1) as c, ThreadPoolExecutor(32) as pool:
        c.sql("CREATE TABLE t (n INT, wh BIGINT)")
        # Values that do not compress, so that the first batch is flushed by itself.
        c.save("t", "first", 0, "n,wh\n" + "".join(f"-1,{pow(row, 5, 10**15 + 37)}\n" for row in range(1000, 200_000)) + "0,0\n")
        flushed(c)
        [segment] = files(c, "n0", "*.segment")
        list(pool.map(lambda seq: c.save("t", "p", seq, f"n,wh\n{seq},0\n"), range(1, BATCHES)))
        c.sql("UPDATE t SET wh = 1 WHERE n >= 0")
        c.kill("n0")
        segment.unlink()
        c.start("n0")
        assert give_up(c, "t") == 1 and c.rows("SELECT count(*), min(n) FROM t") == [[BATCHES, 0]]
        status, reply = c.call("DELETE", "/v1/tables/t/batches/first/0")
        demand(status == 200, f"the retraction gets {status} {reply}")
        rows = c.rows("SELECT count(*), min(n) FROM t")
        demand(rows == [[BATCHES - 1, 1]], f"the retraction leaves {rows}")
