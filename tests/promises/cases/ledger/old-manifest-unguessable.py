"""P7, P44, X7: a manifest of format 3 that was gone before the upgrade is made again, though its seqs came in no order.

CONTROL=1 removes the manifests only once the upgraded node has written its segment anew.
"""
import pathlib
import shutil

from lab import Cluster, case, demand, until
from _ledger import CONTROL, listing, put_back, stop

FOLDER = pathlib.Path(__file__).parents[4] / "crates/tallyfold/tests/end_to_end/golden-3/shuffled"
SEGMENT = "shards/0-0-1/0-13.segment"


@case
def _():
    with Cluster(1, epoch_batches=2) as c:
        c.kill("n0")
        put_back(c, "n0", FOLDER)
        if CONTROL:
            c.start("n0")
            assert until(lambda: (c.data("n0") / SEGMENT).read_bytes() != (FOLDER / SEGMENT).read_bytes(), 90)
            stop(c, "n0")
        shutil.rmtree(c.data("n0") / "manifests/0-0")
        c.start("n0")
        is_healthy, rows, listed = c.healthy(25), c.rows("SELECT count(*) FROM t"), listing(c, "t")
        assert rows == [[15]], rows
        demand(is_healthy and len(listed or []) == 8, f"all rows are served, healthy is {is_healthy}, and the listing is {listed}")
