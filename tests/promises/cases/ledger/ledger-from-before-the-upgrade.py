"""P44: a ledger goes back to before the upgrade. Once that is accepted, the batches that an erasure of that time has trimmed come back.

The folder has six batches, each of which has lost one of its two rows.
"""
import pathlib
import shutil
import time

from lab import Cluster, case, demand, until
from _ledger import count, put_back, stop, try_start

FOLDER = pathlib.Path(__file__).parents[4] / "crates/tallyfold/tests/end_to_end/golden-3/erased"


@case
def _():
    with Cluster(1) as c:
        c.kill("n0")
        put_back(c, "n0", FOLDER)
        c.start("n0")
        assert c.healthy(), "the folder does not open"
        before = c.rows("SELECT * FROM t ORDER BY 1, 2")
        for _ in range(20):
            c.sql("INSERT INTO t SELECT * FROM t LIMIT 1")
        time.sleep(5)
        stop(c, "n0")
        shutil.rmtree(c.data("n0") / "ledger")
        shutil.copytree(FOLDER / "ledger", c.data("n0") / "ledger")
        try_start(c, "n0")
        assert until(lambda: "has forgotten" in str(count(c, "t")), 30), "the ledger did not stop"
        c.call("POST", "/v1/cluster/accept-loss")
        assert until(lambda: not c.alive("n0"), 30), "the witness did not stop"
        c.start("n0")
        demand(until(lambda: isinstance(count(c, "t"), int), 60), f"its rows do not come back: {count(c, 't')}")
        after = c.rows("SELECT * FROM t ORDER BY 1, 2")
        demand(after == before and c.healthy(), f"the rows were {before}, and are {after}")
