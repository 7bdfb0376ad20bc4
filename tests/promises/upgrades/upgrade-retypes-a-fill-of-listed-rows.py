"""P40, P65: a column that 0.6 has retyped by a long list of rows has the same values after the upgrade.

EARLIER names the binary of f9352a16. CONTROL=1 leaves the quotes off the one constant that does not fit its field.
"""
from _releases import CONTROL, EARLIER, upgrade, use
from lab import Cluster, case, demand

ROWS = ["(2.5, 1)" if CONTROL else "('2.5', 1)", *(f"({n}.0, 1)" for n in range(8))]


@case
def _():
    use(EARLIER)
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (n INT, m INT, note TEXT)")
        c.save("t", "p", 0, "n,m,note\n1,1,x\n")
        c.sql(f"ALTER TABLE t ALTER note TYPE TEXT USING ((n, m) IN ({', '.join(ROWS)}))::text")
        before = c.rows("SELECT note FROM t")
        upgrade(c)
        status, after = c.ask("SELECT note FROM t")
        demand(status == 200 and after["rows"] == before, f"the column had {before}, and now gives {after}")
