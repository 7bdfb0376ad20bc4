"""D73: a token sees only its own statements, also if a revoked one had its name. CONTROL=1 gives it another name."""
from _safety import CONTROL, token

from lab import Cluster, case, demand


@case
def _():
    with Cluster(3, "--secure") as c:
        c.sql("SELECT 1 AS of_the_first", node="n1", token=token(c, "ann", ["read"]))
        c.insist("POST", "/v1/tokens/ann/revoke")
        second = token(c, "bob" if CONTROL else "ann", ["read"])
        c.sql("SELECT 1 AS of_the_second", node="n1", token=second)
        seen = c.rows("SELECT sql FROM system.query_log", token=second)
        demand(seen == [["SELECT ? AS of_the_second"]], f"the second token sees {seen}")
