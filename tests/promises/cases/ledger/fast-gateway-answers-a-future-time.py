"""P47, P20, D8: a gateway whose clock is ahead gives no answer for a time that has yet to come.

CONTROL=1 leaves that gateway's clock right.
"""
from _ledger import CONTROL, at
from lab import Cluster, case, demand, until


@case
def _():
    with Cluster(3) as c:
        c.sql("CREATE TABLE t (v BIGINT)")
        c.kill("n2")
        c.start("n2", env={} if CONTROL else c.clock("+20m"))
        assert c.healthy() and until(lambda: c.ask("SELECT count(*) FROM t", "n2", as_of=at() + "Z")[0] == 200, 60)
        status, reply = c.ask("SELECT count(*) FROM t", "n2", as_of=at(30) + "Z")
        demand(status == 400, f"a time that is 30 s ahead gets {status} {reply.get('rows')}")
