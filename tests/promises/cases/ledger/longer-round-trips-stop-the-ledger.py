"""P44, P46: round trips that rise to 400 ms, and then swing, restart neither half the voters at once nor any again and again.

No batch waits for 9 s. CONTROL=1 makes them 30 ms.
"""
# Nightly: it takes longer than a few seconds.
import itertools
import re
import time

from lab import Cluster, case, demand, until
from _ledger import CONTROL, put
from _links import FLAGS, set_round_trip, start_relays


@case
def _():
    start_relays(6)
    with Cluster(6, *FLAGS) as c:
        c.sql("CREATE TABLE t (v INT)")
        c.save("t", "p", 0, "v\n1\n")
        assert c.healthy()
        seqs, longest = itertools.count(1), 0
        for is_slow, seconds in [(True, 30)] + [(False, 8), (True, 8)] * 2:
            set_round_trip(0.4 if is_slow and not CONTROL else 0.03)
            end = time.monotonic() + seconds
            while (began := time.monotonic()) < end:
                seq = next(seqs)
                assert until(lambda: put(c, "t", f"p/{seq}", "v\n1\n", node="n1")[0] == 200, 60)
                longest = max(longest, time.monotonic() - began)
        lines = [line for node in c.nodes for line in c.log(node).splitlines() if "round trips between voters" in line]
        seconds = sorted(re.search(r"\d\d:\d\d:\d\d", line)[0] for line in lines)
        at_once = max(map(seconds.count, seconds), default=0)
        outcome = f"the longest wait was {longest:.1f} s, with {len(seconds)} restarts, of which {at_once} were in one second"
        print(outcome)
        demand(at_once < 3 and len(seconds) <= 9 and longest < 9, outcome)
        assert c.rows("SELECT count(*) FROM t") == [[next(seqs)]]
