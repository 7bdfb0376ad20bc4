"""P65: nodes of both releases give the same buckets in a zone until finalize, and from then on the mended ones, also from a cache or a view.

EARLIER names the binary of bb7305f1. CONTROL=1 asks for quarter hours, which both releases cut alike.
"""
from itertools import pairwise

from _releases import CONTROL, EARLIER, THIS, use

from lab import Cluster, case, demand, until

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
        former = answers("n0")
        use(THIS)
        for node in c.nodes:
            c.kill(node)
            c.start(node)
            assert c.healthy()
            # An earlier node must be able to read this condition.
            c.sql("INSERT INTO t VALUES (2, '2024-06-01')", node)
            c.sql(f"DELETE FROM t WHERE k = 2 AND {START} < '2024-07-01'", node)
            for asked in c.nodes:
                demand(answers(asked) == former, f"once {node} is upgraded, {asked} gives {answers(asked)} and not {former}")
        assert until(lambda: c.call("POST", "/v1/cluster/finalize")[0] == 200, 60)
        for node in c.nodes:
            for rows in answers(node)[:2]:
                are_apart = all(one[1][:19] < later[0][:19] for one, later in pairwise(rows))
                demand(are_apart and sum(n for _, _, n in rows) == 726, f"after finalize {node} gives {rows}")
