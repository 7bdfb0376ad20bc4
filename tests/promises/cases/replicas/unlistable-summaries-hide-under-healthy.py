"""P32, X38: an erasure may wait for a bad disk, but the cluster then says which folder it cannot clear.

One worker cannot list a shard's `superseded`, and then its `summaries`. CONTROL=1 lets them be listed.
"""
from lab import Cluster, case, demand, until
from _replicas import CONTROL, files, is_erased, unlistable


@case
def _():
    with Cluster(3, erase_within_ms=3000) as c:
        c.sql("CREATE TABLE t (meter INT PRIMARY KEY, v INT)")
        c.save("t", "p", 0, "meter,v\n0,1\n1,1\n2,1\n")
        assert c.healthy()
        shard = files(c, "n2", "*.log")[0].parent
        for meter, name in enumerate(["superseded", "summaries"]):
            c.kill("n2")
            (shard / name).mkdir(exist_ok=True)
            c.start("n2", env={} if CONTROL else unlistable(c, shard / name))
            c.sql(f"DELETE FROM t WHERE meter = {meter}")
            is_told = until(lambda: is_erased(c) or name in str(c.state()["problems"]), 40)
            demand(is_told, f"`{name}` has held up an erasure for 40 s, and the problems are {c.state()['problems']}")
