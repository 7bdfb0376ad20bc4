"""P43: a store of a history that a ledger of format 3 has forgotten is not answered from, though every manifest is gone.

The ledger's eight batches have the row 1, and those of the store have the row 1000.
"""

from _ledger import try_start
from _upgrade import stop_on
from lab import Cluster, case, demand, until


@case
def _() -> None:
    with Cluster(1, epoch_batches=1) as c:
        stop_on(c, "golden-3/forgotten")
        try_start(c, "n0")
        until(lambda: c.ask("SELECT sum(v) FROM t", timeout_ms=2000)[0] == 200, 20)
        status, answer = c.ask("SELECT sum(v) FROM t", timeout_ms=2000)
        demand(status != 200, f"the confirmed rows add up to 8, and the answer is {answer.get('rows')}")
        demand("accept-loss" in str(answer), f"the node does not say how to go on: {answer}")
