"""P46: with one voter of three lost, the other two go on saving when their round trips take 0.7 s.

The documented limit is 1 s. CONTROL=1 has the same links, and loses no voter.
"""
# Nightly: it takes longer than a few seconds.
import time

from lab import Cluster, case, demand, until
from _ledger import CONTROL, leader, put
from _links import FLAGS, set_round_trip, start_relays


@case
def _():
    start_relays(3)
    with Cluster(3, *FLAGS) as c:
        c.sql("CREATE TABLE t (v INT)")
        c.save("t", "p", 0, "v\n1\n")
        assert c.healthy()
        first = leader(c)
        if not CONTROL:
            c.kill(max(set(c.nodes) - {first}))
        c.save("t", "p", 1, "v\n1\n", first)
        set_round_trip(0.7)
        time.sleep(3)
        has_saved = until(lambda: put(c, "t", "p/2", "v\n1\n", node=first)[0] == 200, 60)
        demand(has_saved, f"two voters of three have saved nothing for 60 s, and a query gets {c.ask('SELECT count(*) FROM t', first, timeout_ms=10000)}")
        demand(c.insist("POST", "/v1/query", {"sql": "SELECT count(*) FROM t"}, node=first)["rows"] == [[3]], "a confirmed batch does not count")
