"""P7, P44, X7: while all rows survive, a manifest that is gone is made again, also for batches of format 3.

The folder has eight batches, of which the first still counts. CONTROL=1 removes no manifest.
"""
import pathlib
import shutil

from lab import Cluster, case, demand
from _ledger import CONTROL, listing, put_back

FOLDER = pathlib.Path(__file__).parents[4] / "crates/tallyfold/tests/end_to_end/golden-3/tombstones"


@case
def _():
    with Cluster(1, epoch_batches=2) as c:
        c.kill("n0")
        put_back(c, "n0", FOLDER)
        if not CONTROL:
            shutil.rmtree(c.data("n0") / "manifests/0-0")
        c.start("n0")
        is_healthy, rows, listed = c.healthy(25), c.rows("SELECT v FROM t"), listing(c, "t")
        demand(rows == [[0]] and is_healthy and len(listed or []) == 1, f"the rows are {rows}, healthy is {is_healthy}, and the listing is {listed}")
