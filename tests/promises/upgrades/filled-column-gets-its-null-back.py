"""P65, D69: under 02dc40cf a keyed table's column is widened, a NULL in it is corrected, and it is made NOT NULL.
After `finalize` no retraction brings that NULL back. CONTROL=1 widens nothing."""
from _releases import CONTROL, EARLIER, THIS, use
from lab import Cluster, case, demand


@case
def _():
    use(EARLIER)
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (meter INT PRIMARY KEY, wh INT)")
        c.save("t", "p", 1, "meter,wh\n1,10\n")
        if not CONTROL:
            c.sql("ALTER TABLE t ALTER wh TYPE BIGINT")
        c.save("t", "p", 2, "meter,wh\n2,\n")
        c.save("t", "p", 3, "meter,wh\n2,20\n")
        c.sql("ALTER TABLE t ALTER wh SET NOT NULL")
        c.kill("n0")
        use(THIS)
        c.start("n0")
        c.insist("POST", "/v1/cluster/finalize", {})
        status, _ = c.call("DELETE", "/v1/tables/t/batches/p/3")
        replies = [c.ask(f"SELECT {it}")[1] for it in ("* FROM t ORDER BY 1", "count(wh) FROM t", "meter FROM t WHERE wh IS NULL")]
        seen = [it.get("rows", it) for it in replies]
        demand(status == 409, f"the retraction gets {status}, and the rows, count(wh) and the meters with NULL are {seen}")
