"""P27: the `times` that a partial look back lacks are those of its snapshot's batches. CONTROL=1 saves no later one."""
# Nightly: a busy machine can miss one of its deadlines.
from _common import CONTROL, listing, partial, replicas
from lab import Cluster, case, demand


@case
def _():
    with Cluster(9) as c:
        assert c.healthy()
        c.sql("CREATE TABLE t (ts TIMESTAMP) WITH (time_column = 'ts')")
        then = c.save("t", "p", 0, "ts\n2026-01-01\n")["snapshot"]
        if not CONTROL:
            c.save("t", "p", 1, "ts\n2026-06-01\n")
        nodes, gateway = replicas(c, listing(c, "t")[0]["partition"])
        c.kill(*nodes)
        [missing] = partial(c, "SELECT count(*) FROM t", gateway, as_of=then)["missing"]
        demand(missing["times"]["last"].startswith("2026-01-01"), f"it lacks one row of January, and names {missing['times']}")
