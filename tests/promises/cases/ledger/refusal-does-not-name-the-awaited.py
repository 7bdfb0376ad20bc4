"""D85: while two of three voters wait for the third, a query's refusal names it, though one of the two has kept running.
CONTROL=1 restarts both."""
# Nightly: a busy machine can miss one of its deadlines.
from _ledger import CONTROL
from lab import Cluster, case, demand, until


@case
def _():
    with Cluster(3) as c:
        c.sql("CREATE TABLE t (v INT)")
        assert c.healthy()
        restarted = ["n0", "n1"] if CONTROL else ["n1"]
        c.kill("n2", *restarted)
        c.start(*restarted)

        def refusal():
            return str(c.ask("SELECT * FROM t", timeout_ms=2000))
        demand(until(lambda: "waits for n2" in refusal(), 30), f"a query hears only {refusal()}")
