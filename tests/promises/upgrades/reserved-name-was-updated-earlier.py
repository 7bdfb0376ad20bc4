"""P29, P65: a row that 0.5 saved under a name like a statement's, and then updated, stays when another batch is retracted.

EARLIER names the binary of bb7305f1. CONTROL=1 uses a plain name.
"""
from lab import Cluster, case, demand
from upgrades._releases import CONTROL, EARLIER, upgrade, use


@case
def _():
    use(EARLIER)
    with Cluster(3) as c:
        c.sql("CREATE TABLE t (k INT, v INT)")
        c.save("t", "p", 12, "k,v\n1,1\n")
        c.save("t", "other" if CONTROL else "sql-n0-00000000000000ff-2.0~p", 12, "k,v\n2,2\n")
        c.sql("UPDATE t SET v = 20 WHERE k = 2")
        upgrade(c)
        c.insist("DELETE", "/v1/tables/t/batches/p/12")
        rows = c.rows("SELECT k, v FROM t")
        demand(rows == [[2, 20]], f"the retraction of p/12 leaves {rows}")
