"""P44, P47: a node of a secure cluster serves although its clock is years behind, as one of an open cluster does."""
import contextlib

from _safety import CONTROL
from lab import Cluster, case, demand


@case
def _():
    with Cluster(3, *[] if CONTROL else ["--secure"]) as c:
        c.sql("CREATE TABLE t (x INT)")
        c.save("t", "p", 1, "x\n1\n")
        c.kill("n1")
        with contextlib.suppress(RuntimeError):  # The command has that clock too.
            c.start("n1", env=c.clock("-800d"))
        demand(c.healthy(30), f"the cluster is not healthy while one clock is behind: {c.log('n1')[-400:].strip()}")
        demand(c.rows("SELECT count(*) FROM t", "n1") == [[1]], "the answer is wrong")
