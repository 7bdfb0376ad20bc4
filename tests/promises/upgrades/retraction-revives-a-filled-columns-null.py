"""P65: 02dc40cf made a filled column NOT NULL over a superseded NULL. After `finalize`, no retraction brings that back.

CONTROL=1 has the column from the start.
"""
from _releases import CONTROL, EARLIER, THIS, use
from lab import Cluster, case, demand


@case
def _():
    use(EARLIER)
    with Cluster(1) as c:
        c.sql(f"CREATE TABLE t (meter INT PRIMARY KEY{', fee INT DEFAULT 1' if CONTROL else ''})")
        c.save("t", "p", 1, "meter\n1\n")
        if not CONTROL:
            c.sql("ALTER TABLE t ADD fee INT DEFAULT 1")
        c.save("t", "p", 2, "meter,fee\n2,\n")
        c.save("t", "p", 3, "meter,fee\n2,5\n")
        c.sql("ALTER TABLE t ALTER fee SET NOT NULL")
        c.kill("n0")
        use(THIS)
        c.start("n0")
        c.insist("POST", "/v1/cluster/finalize", {})
        c.call("DELETE", "/v1/tables/t/batches/p/3")
        status, answer = c.ask("SELECT fee FROM t WHERE meter = 2")
        demand(answer.get("rows") == [[5]], f"the column that is NOT NULL gives {status} {answer.get('rows', answer)}")
