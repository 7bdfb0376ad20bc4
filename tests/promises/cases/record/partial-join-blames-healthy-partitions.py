"""P27: with one partition of three dead, a partial join of two large tables lacks only that one. CONTROL=1 asks without the join."""
# Nightly: it takes longer than a few seconds.
from _common import CONTROL, partial, replicas
from lab import Cluster, case, demand

METERS = 100_000


@case
def _():
    with Cluster(9, memory_bytes=256 << 20) as c:
        assert c.healthy()
        c.sql("CREATE TABLE readings (meter BIGINT, wh BIGINT)")
        c.sql("CREATE TABLE customers (meter BIGINT, rate BIGINT)")
        for seq in range(33):
            rows = "".join(f"{meter},{meter % 7}\n" for meter in range(seq * METERS, (seq + 1) * METERS))
            c.save("customers", f"p{seq % 3}", seq, "meter,rate\n" + rows)
            c.save("readings", f"p{seq % 3}", seq, "meter,wh\n" + "".join(f"{seq % 3 * METERS + n % 30_000},1\n" for n in range(2 * METERS)))
        sql = "SELECT sum(wh) FROM readings" if CONTROL else "SELECT max(wh * rate) FROM readings JOIN customers USING (meter)"
        assert CONTROL or "PartitionedJoin" in str(c.rows(f"EXPLAIN {sql}")), "the customers travel whole"
        nodes, gateway = replicas(c, 0)
        c.kill(*nodes)
        missing = {it["partition"] for it in partial(c, sql, gateway)["missing"]}
        demand(missing == {0}, f"partition 0 is dead, and the answer lacks {sorted(missing)}")
