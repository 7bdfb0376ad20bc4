"""P48: workers that are added to a cluster in six sites are given partitions. CONTROL=1 has three sites."""
from _tools import CONTROL
from lab import Cluster, case, demand, until


@case
def _():
    with Cluster(6, "--sites", "3" if CONTROL else "6") as c:
        c.cli("up", "--nodes", "12")

        def idle():
            return set(c.nodes).difference(*(it["replicas"] for it in c.state()["partitions"]))
        demand(until(lambda: not idle(), 40), f"40 s after the cluster has grown, {sorted(idle())} have no partition")
