"""P37: a subquery in the SET of a large UPDATE sees what its transaction has written. CONTROL=1 has few rows."""
import os

from lab import Cluster, case, demand

BATCHES = 1 if os.environ.get("CONTROL") else 30


@case
def _():
    with Cluster(1) as c, c.pg() as pg:
        c.sql("CREATE TABLE t (meter BIGINT, wh BIGINT, cents BIGINT)")
        c.sql("CREATE TABLE tariff AS SELECT 10 AS price")
        for seq in range(BATCHES):
            c.save("t", "p", seq, "meter,wh\n" + "".join(f"{seq * 10_000 + n},1\n" for n in range(10_000)))
        with pg.transaction():
            pg.execute("UPDATE tariff SET price = 12")
            pg.execute("UPDATE t SET cents = wh * (SELECT price FROM tariff)")
        seen = c.rows("SELECT DISTINCT cents FROM t")
        demand(seen == [[12]], f"at a price of 12, the rows cost {seen}")
