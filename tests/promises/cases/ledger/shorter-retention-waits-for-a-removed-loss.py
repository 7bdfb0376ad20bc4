"""P33: after a retention is shortened, a batch that is saved later goes within two steps, though one from later today was retracted and then given up.

CONTROL=1 gives nothing up.
"""
# Nightly: a busy machine can miss one of its deadlines.
import time

from lab import Cluster, case, demand, until
from _ledger import CONTROL, at, destroy_rows, give_up


@case
def _():
    while at()[:10] != at(180)[:10]:
        time.sleep(1)
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (ts TIMESTAMP, v INT) WITH (time_column = 'ts')")
        c.save("t", "p", 1, f"ts,v\n{at()[:10]} 23:59:59,0\n")
        c.save("t", "p", 3, f"ts,v\n{at()[:10]} 23:59:58,0\n")
        assert c.call("DELETE", "/v1/tables/t/batches/p/3")[0] == 200
        if not CONTROL:
            destroy_rows(c)
            assert give_up(c, "t") == 1
        c.sql("ALTER TABLE t SET (retention = '5 seconds')")
        c.save("t", "p", 2, f"ts,v\n{at()},1\n")
        is_gone = lambda: c.rows("SELECT count(*) FROM t WHERE v = 1") == [[0]]
        demand(until(is_gone, 20), "with a retention of 5 s, a batch from after the ALTER still counts after 20 s")
