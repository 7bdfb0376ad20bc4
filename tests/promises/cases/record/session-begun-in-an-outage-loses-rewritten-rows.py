"""P24: a session that has never reached a partition does not lose the rows that an UPDATE has put there, though it asks about another table first.

CONTROL=1 leaves that question out.
"""
# Nightly: a busy machine can miss one of its deadlines.
from _common import CONTROL, listing, partial, replicas
from lab import Cluster, case, demand


@case
def _():
    with Cluster(9) as c:
        assert c.healthy()
        c.sql("CREATE TABLE other (n INT) WITH (placement = 'scattered')")
        [c.save("other", "p", seq, "n\n1\n") for seq in range(50)]
        c.sql("CREATE TABLE t (n INT)")
        [c.save("t", f"p{n}", 0, f"n\n{n}\n") for n in range(3)]
        # The rows of a gateway's statements all have one home.
        c.sql("INSERT INTO t VALUES (9)")
        nodes, gateway = replicas(c, next(it["partition"] for it in listing(c, "t") if it["producer"].startswith("sql")))
        c.pause(*nodes)
        first = partial(c, "SELECT count(*) FROM t", gateway)
        c.resume(*nodes)
        assert c.healthy()
        c.sql("UPDATE t SET n = n + 1")
        c.pause(*nodes)
        last = first if CONTROL else partial(c, "SELECT count(*) FROM other", gateway, session=first["session"])
        answer = last and partial(c, "SELECT count(*) FROM t", gateway, session=last["session"])
        demand(not answer or answer["rows"] >= first["rows"], f"the session had counted {first['rows']}, and now {answer and answer['rows']}")
