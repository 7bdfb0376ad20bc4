"""P28: after an UPDATE of 1.8 million narrow rows, which is within the limit in http.md, each batch can be retracted.

CONTROL=1 has 900,000.
"""
from _tools import CONTROL
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (seq INT, meter INT, wh INT)")
        seqs = range(1, 16 if CONTROL else 31)
        for seq in seqs:
            c.save("t", "p", seq, "seq,meter,wh\n" + "".join(f"{seq},{meter},1\n" for meter in range(60_000)))
        c.sql("UPDATE t SET wh = 2")
        statuses = [c.call("DELETE", f"/v1/tables/t/batches/p/{seq}")[0] for seq in seqs]
        assert set(statuses) <= {200, 409}, statuses
        demand(409 not in statuses, f"{statuses.count(409)} of {len(seqs)} retractions get a 409")
