"""P4: a batch that is saved under a reserved name is a duplicate when it is sent again, and no other is taken under that name.

Earlier releases let clients use such names. A statement's batch stands in for one of theirs.
"""
from cases.replicas._replicas import listing
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (k INT)")
        c.sql("INSERT INTO t VALUES (1)")
        [line] = listing(c, "t")

        def send(seq, k):
            return c.call("PUT", f"/v1/tables/t/batches/{line['producer']}/{seq}", f"k\n{k}\n", content_type="text/csv")

        status, reply = send(line["seq"], 1)
        demand(status == 200 and reply["duplicate"], f"the replay gets {status} {reply}")
        others = [send(line["seq"], 2)[0], send(line["seq"] + 1, 1)[0]]
        demand(others == [400, 400] and c.rows("SELECT k FROM t") == [[1]], f"other batches under that name get {others}")
