"""P65, P28: until finalize, nothing that a node of bb7305f1 must compute has a pattern or a function that it lacks.

EARLIER names the binary of bb7305f1. Such a node took a DELETE's failing condition for false, and so kept the rows.
"""
from _releases import EARLIER, THIS, use

from lab import Cluster, case, demand, until

# Each holds of Sunday, 1 February 2026, and not of the day after.
NEW = ["to_char(ts, 'D') = '1'", "to_char(ts, 'FMID') = '7'", "to_char(ts::date, 'IDDD') = '035'", "to_char(ts, 'DD' || ' TZ') LIKE '01%'",
       "(ts, ts + interval '1 hour') OVERLAPS ('2026-01-31'::timestamp, '2026-02-02'::timestamp)"]
FORMER = ["to_char(ts, 'FMDay') = 'Sunday'", "to_char(ts::date, ('YYYY' || '-DD')::text) = '2026-01'"]


@case
def _():
    use(EARLIER)
    with Cluster(3) as c:
        def delete(condition):
            """Whether it is taken. All nodes must then count alike."""
            c.sql("TRUNCATE t")
            c.sql("INSERT INTO t VALUES ('2026-02-01'), ('2026-02-02')")
            status, answer = c.ask(f"DELETE FROM t WHERE {condition}")
            demand(status == 200 or "finalize" in answer["error"]["message"], f"{condition}: {answer}")
            counts = [c.rows("SELECT count(*) FROM t", node, cache=False)[0][0] for node in c.nodes]
            demand(counts == [2 - (status == 200)] * 3, f"after {status} for {condition}, the nodes count {counts}")
            return status == 200

        def upgrade(node):
            c.kill(node)
            c.start(node)
            assert c.healthy()

        c.sql("CREATE TABLE t (ts TIMESTAMP) WITH (time_column = 'ts')")
        use(THIS)
        upgrade("n0")
        demand(not any(map(delete, NEW)), "a new pattern was taken")
        demand(all(map(delete, FORMER)), "a former pattern was refused")
        for sql in [f"ALTER TABLE t ADD CHECK (NOT {NEW[0]})", f"CREATE MATERIALIZED VIEW v AS SELECT {NEW[0]}, count(*) FROM t GROUP BY 1"]:
            demand(c.ask(sql)[0] == 400, f"{sql} was taken")
        upgrade("n1")
        upgrade("n2")
        assert until(lambda: c.call("POST", "/v1/cluster/finalize")[0] == 200, 60)
        assert until(lambda: c.ask(f"SELECT count(*) FROM t WHERE {NEW[0]}")[0] == 200, 10)
        demand(all(map(delete, NEW)), "a new pattern is still refused")
