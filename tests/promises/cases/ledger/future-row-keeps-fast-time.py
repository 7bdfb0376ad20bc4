"""P6, P9, P44, P47: a cluster that was founded under fast clocks takes today's rows once they are right, whatever other tables hold.

Another table, without a retention, has one row of a far future. CONTROL=1 leaves that row out.
"""
# Nightly: a busy machine can miss one of its deadlines.
import os
from unittest import mock

from lab import Cluster, case, demand, until
from _ledger import CONTROL, at, put, restart_on_clock


class FoundedAhead(Cluster):
    def __enter__(self):
        with mock.patch.dict(os.environ, self.clock("+400d")):
            return super().__enter__()


@case
def _():
    with FoundedAhead(3) as c:
        c.sql("CREATE TABLE t (ts TIMESTAMP) WITH (time_column = 'ts', retention = '35 days')")
        c.sql("CREATE TABLE contracts (ends TIMESTAMP) WITH (time_column = 'ends')")
        if not CONTROL:
            c.sql("INSERT INTO contracts VALUES ('2199-01-01')")
        restart_on_clock(c, "+0d", *c.nodes)
        row = f"ts\n{at()}\n"
        save = lambda: put(c, "t", "p/1", row)
        demand(until(lambda: save()[0] == 200, 15), f"all clocks are right again, and a row of this minute gets {save()}")
