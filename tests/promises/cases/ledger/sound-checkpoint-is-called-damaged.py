"""A cluster that has had no fault logs no damage. There is no trigger to leave out."""
# Nightly: it takes longer than a few seconds.
from lab import Cluster, case, demand, until


@case
def _():
    with Cluster(3) as c:
        c.sql("CREATE TABLE t (n INT)")
        print(sorted(it.name for it in c.data("n0").glob("ledger/**/head*")))
        warned = until(lambda: [node for node in c.nodes if "checkpoint is damaged" in c.log(node)], 30)
        print(sorted(it.name for it in c.data("n0").glob("ledger/**/head*")))
        demand(not warned, f"{warned} call a checkpoint damaged that nothing has touched")
