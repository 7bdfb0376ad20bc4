"""P44, P50: a cluster that is stuck says why, in its status and in its log, and is not called healthy."""
# Nightly: it takes longer than a few seconds.
from lab import Cluster, case, demand, until


@case
def _():
    with Cluster(3) as c:
        c.kill("n1", "n2")
        status = c.state()
        demand(not status["healthy"], "with two of three nodes dead, the cluster is called healthy")
        demand("n1, n2" in str(status["problems"]), f"the problems do not name the dead nodes: {status['problems']}")
        is_told = lambda: any("WARN" in line and "n1, n2" in line for line in c.log("n0").splitlines())
        demand(until(is_told, 60), "for a minute without a majority, the log does not say why")
