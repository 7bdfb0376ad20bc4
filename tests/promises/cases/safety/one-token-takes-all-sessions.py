"""P46, X40: a token that may read no table must not be able to keep others from PostgreSQL's port."""
# Nightly: it takes longer than a few seconds.
import resource

import psycopg

from _safety import CONTROL, token
from lab import Cluster, case, demand


@case
def _():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with Cluster(1, "--secure") as c:
        partner, analyst = token(c, "partner", ["read"], ["other"]), token(c, "analyst", ["read"])

        def session(secret):
            try:
                return c.pg(token=secret)
            except psycopg.OperationalError:
                return None

        held = [it for it in map(session, [partner] * (100 if CONTROL else 1030)) if it]
        other = session(analyst)
        demand(other, f"beside {len(held)} idle sessions of one limited token, another token gets none")
        held += map(session, [partner] * 10)
        demand(other.execute("SELECT 7").fetchall() == [(7,)], "the other token's session does not answer")
