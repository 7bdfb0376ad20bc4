"""P44: one voter loses its disk. Another, which had been down, has its `ledger` moved away, and keeps its high-water
mark. The third has everything, so the cluster goes on by itself. CONTROL=1 moves nothing."""
# Nightly: a busy machine can miss one of its deadlines.
import shutil
import time

from _commands import CONTROL
from lab import Cluster, case, demand


@case
def _():
    with Cluster(3) as c:
        c.sql("CREATE TABLE t (n INT)")
        c.save("t", "p", 1, "n\n1\n")
        assert c.healthy()
        c.kill("n1")
        c.save("t", "p", 2, "n\n2\n")
        time.sleep(2)
        c.kill("n0", "n2")
        c.wipe("n0")
        if not CONTROL:
            shutil.rmtree(c.data("n1") / "ledger")
        c.start("n2", "n0", "n1")
        c.healthy(40, "n2")
        _, answer = c.ask("SELECT count(*) FROM t", "n2", timeout_ms=5000)
        demand(answer.get("rows") == [[2]] and not answer.get("given_up"), f"the answer is {answer}")
