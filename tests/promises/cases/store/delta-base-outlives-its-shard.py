"""P32: a worker that is killed just after it has removed a shard keeps none of that shard's values."""
# Nightly: it is a race.
import itertools

from _disk import Faults, holding, restart
from lab import Cluster, case, demand, until

SECRET = "Zq7-private-Xk2"


@case
def _():
    with Cluster(3) as c:
        faults = Faults(c)
        restart(c, "n2", env=faults.env)
        assert c.healthy()
        c.sql("CREATE TABLE t (name TEXT, wh BIGINT)")
        report = lambda seq: "name,wh\n" + "".join(f"{name},{seq * 7 + at}\n" for at, name in enumerate([SECRET, *"abcdefghijklmnopqrstuvwxyz"]))
        has = lambda part: any(part in path for path in holding(c, SECRET.encode(), "n2"))
        seqs = itertools.count()
        assert until(lambda: c.save("t", "p", seq := next(seqs), report(seq)) and has("delta"), 60)

        # The slow sync only widens the moment in which the shard is gone, and the bases are not yet.
        faults.on("stall-syncs", "delta-bases")
        c.sql("DROP TABLE t PURGE")
        assert until(lambda: faults.saw("stalled") and not has("shards"), 60)
        restart(c, "n2")
        assert c.healthy()
        until(lambda: not holding(c, SECRET.encode()), 30)
        left = holding(c, SECRET.encode())
        demand(not left, f"the table was purged, and one of its names is in {left}")
