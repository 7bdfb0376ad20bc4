"""P31, P65: a keyed table has gained a column that is NOT NULL with a default. A later batch can be retracted, also after
`finalize`. CONTROL=1 leaves out the NOT NULL."""
from _releases import CONTROL, EARLIER, THIS, use
from lab import Cluster, case, demand


@case
def _():
    use(EARLIER)
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (meter INT PRIMARY KEY, wh INT)")
        c.save("t", "p", 1, "meter,wh\n1,10\n")
        c.sql(f"ALTER TABLE t ADD fee INT {'' if CONTROL else 'NOT NULL'} DEFAULT 1")
        for seq in 2, 3:
            c.save("t", "p", seq, f"meter,wh\n{seq},10\n")
        c.kill("n0")
        use(THIS)
        c.start("n0")
        c.insist("DELETE", "/v1/tables/t/batches/p/2")
        c.insist("POST", "/v1/cluster/finalize", {})
        status, reply = c.call("DELETE", "/v1/tables/t/batches/p/3")
        demand(status == 200, f"after finalize the retraction gets {status} {reply}")
