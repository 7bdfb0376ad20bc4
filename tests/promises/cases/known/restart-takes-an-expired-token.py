"""P47, P59: from its first request on, a gateway with a wrong clock refuses just the tokens that have expired."""
# Nightly: a busy machine can miss one of its deadlines.
import time

from _known import at, settled
from lab import Cluster, case, demand


@case
def _():
    with Cluster(3, "--secure") as c:
        def token(name, seconds):
            return c.insist("POST", "/v1/tokens", {"name": name, "rights": ["read"], "expires": at(seconds).replace(" ", "T") + "Z"})["token"]

        good, brief = token("good", 900), token("brief", 5)
        c.kill(*c.nodes)
        time.sleep(5)
        c.start("n2", env=c.clock("-30m"))
        c.start("n1", env=c.clock("+30m"))
        c.pause("n1")
        c.start("n0")
        c.resume("n1")
        demand(settled(lambda: c.ask("SELECT 1", "n2", brief))[0] == 401, "the slow gateway honours a token that expired during the outage")
        assert c.healthy()
        demand(settled(lambda: c.ask("SELECT 1", "n1", good))[0] == 200, "the fast gateway refuses a good token")
