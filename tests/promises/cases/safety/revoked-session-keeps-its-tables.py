"""P59, D3: the idle session of a revoked token ends, and its temporary table goes. CONTROL=1 has its client close it."""
# Nightly: a busy machine can miss one of its deadlines.
from _safety import CONTROL, token

from lab import Cluster, case, demand, until


@case
def _():
    with Cluster(1, "--secure") as c:
        def left():
            return c.rows("SELECT name FROM system.tables") + c.rows("SELECT pid FROM system.sessions WHERE token = 'leaver'")

        session = c.pg(token=token(c, "leaver", ["admin"]))
        session.execute("CREATE TEMP TABLE scratch AS SELECT 1 AS n")
        assert len(left()) == 2, left()
        c.insist("POST", "/v1/tokens/leaver/revoke")
        if CONTROL:
            session.close()
        demand(until(lambda: not left(), 15), f"15 s after the revoke there are still {left()}")
