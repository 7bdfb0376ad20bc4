"""P21, D10: a subquery in the SET of a large UPDATE reads the whole table. CONTROL=1 has it read a copy."""
import os

from lab import Cluster, case, demand

SOURCE = "twin" if os.environ.get("CONTROL") else "t"


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (meter BIGINT, wh BIGINT, total BIGINT)")
        for seq in range(30):
            c.save("t", "p", seq, "meter,wh\n" + "".join(f"{seq * 10_000 + n},1\n" for n in range(10_000)))
        c.sql("CREATE TABLE twin AS SELECT * FROM t")
        c.sql(f"UPDATE t SET total = (SELECT sum(wh) FROM {SOURCE})")
        seen = c.rows("SELECT total, count(*) FROM t GROUP BY 1 ORDER BY 1")
        demand(seen == [[300_000, 300_000]], f"the totals and their rows are {seen}")
