"""P33: a cluster that was founded under slow clocks says that its retention is late, and batches expire in time once an operator has set it."""
# Nightly: a busy machine can miss one of its deadlines.
import os
from unittest import mock

from lab import Cluster, case, demand, until
from _ledger import at, count, restart_on_clock


class FoundedBehind(Cluster):
    def __enter__(self):
        with mock.patch.dict(os.environ, self.clock("-2d")):
            return super().__enter__()


@case
def _():
    with FoundedBehind(1) as c:
        c.sql("CREATE TABLE t (ts TIMESTAMP) WITH (time_column = 'ts', retention = '5 seconds')")
        restart_on_clock(c, "+0d", "n0")
        c.save("t", "p", 1, f"ts\n{at()}\n")
        demand(until(lambda: any("set-time" in it for it in c.state()["problems"]), 20), f"the gap is not among {c.state()['problems']}")
        c.insist("POST", "/v1/cluster/set-time", {"time": at().replace(" ", "T") + "Z"})
        demand(until(lambda: count(c, "t") == 0, 20), f"a batch outlasts a retention of 5 s by 15 s, and clock_gap_s is {c.state('n0').get('clock_gap_s')}")
