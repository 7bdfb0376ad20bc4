"""P31, P65: 02dc40cf has filled a keyed table's column, whose CHECK forbids NULL. A later batch can be retracted, also after
`finalize`. CONTROL=1 has a CHECK that takes NULL."""
from _releases import CONTROL, EARLIER, THIS, use
from lab import Cluster, case, demand


@case
def _():
    use(EARLIER)
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (meter INT PRIMARY KEY, wh INT)")
        c.save("t", "p", 1, "meter,wh\n1,10\n")
        c.sql(f"ALTER TABLE t ADD fee INT DEFAULT 1 CHECK (fee {'> 0' if CONTROL else 'IS NOT NULL'})")
        c.save("t", "p", 2, "meter,wh\n1,20\n")
        c.kill("n0")
        use(THIS)
        c.start("n0")
        c.insist("POST", "/v1/cluster/finalize", {})
        status, reply = c.call("DELETE", "/v1/tables/t/batches/p/2")
        demand(status == 200, f"after finalize the retraction gets {status} {reply}")
        demand((rows := c.rows("SELECT * FROM t")) == [[1, 10, 1]], f"the retraction leaves {rows}")
