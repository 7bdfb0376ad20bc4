"""P26: at a gateway that hears no other voter, a query that asks to wait does so until its timeout, whichever token it has."""
# Nightly: it takes longer than a few seconds.
import time

from lab import Cluster, case, demand

TIMEOUT_S = 8


@case
def _():
    with Cluster(3, "--secure") as c:
        c.sql("CREATE TABLE t (n INT)")
        token = c.insist("POST", "/v1/tokens", {"name": "ann", "rights": ["read"]})["token"]
        c.pause("n1", "n2")
        time.sleep(4)
        began = time.monotonic()
        status, _ = c.ask("SELECT count(*) FROM t", token=token, on_unreachable="wait", timeout_ms=1000 * TIMEOUT_S)
        assert status == 503
        demand((took := time.monotonic() - began) >= TIMEOUT_S, f"it was refused after {took:.1f} s of {TIMEOUT_S}")
