"""P28, P40: a batch can be retracted after an UPDATE, however many others its table has. CONTROL=1 has a hundred."""
# Nightly: it takes longer than a few seconds.
from concurrent.futures import ThreadPoolExecutor

from lab import Cluster, case, demand
from _known import CONTROL


@case
def _():
    with Cluster(1) as c, ThreadPoolExecutor(32) as pool:
        c.sql("CREATE TABLE t (wh INT)")
        list(pool.map(lambda seq: c.save("t", "p", seq, f"wh\n{seq}\n"), range(100 if CONTROL else 16_385)))
        c.sql("UPDATE t SET wh = wh + 1")
        status, reply = c.call("DELETE", "/v1/tables/t/batches/p/1")
        demand(status == 200, f"the retraction gets {status} {reply}")
