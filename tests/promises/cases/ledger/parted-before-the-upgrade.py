"""P28, P44: the ledger of a history that was abandoned under format 3 is put back after the upgrade.

Once that is accepted, a table without erasures comes back, and the row that this ledger has erased does not.
"""
# Nightly: a busy machine can miss one of its deadlines.

import time

from _ledger import count, stop, try_start
from _upgrade import put_back_ledger, stop_on
from lab import Cluster, case, demand, until


@case
def _() -> None:
    with Cluster(1) as c:
        stop_on(c, "golden-3/parted/data")
        c.cli("up")
        assert c.rows("SELECT v FROM t ORDER BY 1") == [[1], [2], [3], [4]]
        time.sleep(5)
        stop(c, "n0")
        put_back_ledger(c, "n0", "golden-3/parted/abandoned-ledger")
        try_start(c, "n0")
        assert until(lambda: "has forgotten" in str(count(c, "t")), 30), "the ledger did not stop"
        c.call("POST", "/v1/cluster/accept-loss")
        assert until(lambda: not c.alive("n0"), 30), "the worker did not stop"
        c.start("n0")
        demand(until(lambda: count(c, "untouched") == 4, 60), f"no rows come back: {count(c, 'untouched')}")
        status, answer = c.ask("SELECT v FROM t ORDER BY 1", timeout_ms=10_000)
        demand(status != 200 or [1] not in answer["rows"], f"1 was erased, and the rows are {answer.get('rows')}")
