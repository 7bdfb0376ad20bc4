"""P3, P7, P44: a manifest of format 3 was gone before the upgrade, and its seqs came in no order.

The migration stops. Once an operator has it go on, all batches are listed, and no retry counts twice.
CONTROL=1 removes no manifest.
"""
# Nightly: a busy machine can miss one of its deadlines.

import shutil

from _ledger import CONTROL, count, listing, put
from _upgrade import stop_on
from lab import Cluster, case, demand, until


@case
def _() -> None:
    with Cluster(1, epoch_batches=2) as c:
        stop_on(c, "golden-3/shuffled")
        if not CONTROL:
            shutil.rmtree(c.data("n0") / "manifests/0-0")
        c.start("n0")
        if until(lambda: "a new identity" in str(count(c, "t")), 10):
            c.call("POST", "/v1/cluster/accept-loss")
        is_healthy, listed = c.healthy(25), listing(c, "t")
        demand(is_healthy and len(listed or []) == 8, f"healthy is {is_healthy}, and the listing is {listed}")
        retries = [put(c, "t", f"p/{seq}", "v\n1\n")[0] for seq in (1 << 40, 7, 3, 1 << 50, 5, 4, 9, 8)]
        demand(count(c, "t") == 15, f"retries got {retries}, and the 15 rows are now {count(c, 't')}")
