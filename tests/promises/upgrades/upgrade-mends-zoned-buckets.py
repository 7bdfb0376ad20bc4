"""P65: after the upgrade, the buckets in a zone are the mended ones, also from a cache or a view.

EARLIER names the binary of bb7305f1. CONTROL=1 asks for quarter hours, which both releases cut alike.
"""
from itertools import pairwise

from _releases import CONTROL, EARLIER, upgrade, use

from lab import Cluster, case, demand

START = f"time_bucket('{15 if CONTROL else 90} minutes', ts, 'Antarctica/Troll')"
BUCKETS = f"SELECT {START} AS start, max(ts)::timestamptz AS last, count(*) AS n FROM t GROUP BY 1"
QUERIES = [f"{BUCKETS} ORDER BY 1", "SELECT * FROM v ORDER BY 1"]
JOINED = f"SELECT count(*) FROM t WHERE EXISTS (SELECT 1 FROM limits WHERE limits.k = t.k AND {START} < until)"


@case
def _():
    use(EARLIER)
    with Cluster(3) as c:
        c.sql("CREATE TABLE t (k INT, ts TIMESTAMP) WITH (time_column = 'ts')")
        c.sql(f"CREATE MATERIALIZED VIEW v AS SELECT {START} AS start, max(ts) AS last, count(*) AS n FROM t GROUP BY 1")
        for node in c.nodes:
            for day in ["2024-03-30 20:00", "2024-10-26 20:00"]:
                c.sql(f"INSERT INTO t SELECT 1, TIMESTAMPTZ '{day}' + i * interval '5 minutes' FROM generate_series(0, 120) i", node)
        c.sql("CREATE TABLE limits AS SELECT 1 AS k, TIMESTAMPTZ '2024-10-27 00:10' AS until")
        answers = lambda node: [c.rows(sql, node) for sql in [*QUERIES, JOINED]]
        answers("n0")
        upgrade(c)
        for node in c.nodes:
            for rows in answers(node)[:2]:
                are_apart = all(one[1][:19] < later[0][:19] for one, later in pairwise(rows))
                demand(are_apart and sum(n for _, _, n in rows) == 726, f"after finalize {node} gives {rows}")
