"""P33: once the clocks are right again, batches expire in time, though the clocks were behind for some seconds while the cluster was idle."""
# Nightly: it takes longer than a few seconds.
import time

from lab import Cluster, case, demand, until
from _ledger import at, restart_on_clock


@case
def _():
    with Cluster(3) as c:
        c.sql("CREATE TABLE t (ts TIMESTAMP) WITH (time_column = 'ts', retention = '5 seconds')")
        restart_on_clock(c, "-2d", *c.nodes)
        time.sleep(4)
        restart_on_clock(c, "+0d", *c.nodes)
        c.save("t", "p", 1, f"ts\n{at()}\n")
        demand(until(lambda: c.rows("SELECT count(*) FROM t") == [[0]], 30), "a batch outlasts a retention of 5 s by 25 s")
