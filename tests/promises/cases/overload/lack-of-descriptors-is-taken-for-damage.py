"""P1, P50: a node that may open no file for a while throws nothing away and sets nothing aside, since nothing is damaged.

CONTROL=1 leaves its limit alone.
"""
# Nightly: it takes longer than a few seconds.
import random
import resource
import time

from lab import Cluster, case, demand
from _overload import CONTROL


@case
def _():
    with Cluster(3) as c:
        c.sql("CREATE TABLE t (v BIGINT)")
        c.save("t", "p", 0, "v\n" + "".join(f"{random.getrandbits(60)}\n" for _ in range(20_000)))
        time.sleep(5)
        assert c.healthy()
        pid = c.nodes["n2"]["pid"]
        usual = resource.prlimit(pid, resource.RLIMIT_NOFILE)
        resource.prlimit(pid, resource.RLIMIT_NOFILE, usual if CONTROL else (0, usual[1]))
        time.sleep(45)
        resource.prlimit(pid, resource.RLIMIT_NOFILE, usual)
        alarms = [words for words in ["will be fetched again", "a file is damaged"] if words in c.log("n2")]
        demand(not alarms, f"the node's log says {alarms}")
        demand(c.healthy(), f"the cluster stays unhealthy: {c.state()['problems']}")
