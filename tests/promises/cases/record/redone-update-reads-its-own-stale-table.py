"""P63, D10: a large UPDATE or MERGE that reads its own table a second time loses no correction that is confirmed before its commit.

The pipeline only makes the order certain: the statement has run, a batch is confirmed, and the statement commits.
CONTROL=1 has so few keys that the statement begins again, and is not redone.
"""
import os

from psycopg import pq

from lab import Cluster, case, demand

KEYS = 500 if os.environ.get("CONTROL") else 5000
STATEMENTS = [
    "UPDATE t SET n = old.n + 1 FROM t old WHERE old.k = t.k",
    "UPDATE t SET n = (SELECT max(old.n) FROM t old WHERE old.k = t.k) + 1",
    "UPDATE t SET n = 1 WHERE k IN (SELECT k FROM t WHERE n = 0)",
    "WITH filled AS (SELECT k, coalesce(nullif(n, 0), lag(n + 1, 1, 1) OVER (ORDER BY k)) n FROM t) UPDATE t SET n = filled.n FROM filled WHERE filled.k = t.k",
    "MERGE INTO t USING (SELECT k, n + 1 n FROM t) s ON t.k = s.k WHEN MATCHED THEN UPDATE SET n = s.n",
]


@case
def _():
    lost = []
    with Cluster(1) as c:
        for sql in STATEMENTS:
            c.sql("DROP TABLE IF EXISTS t")
            c.sql("CREATE TABLE t (k BIGINT PRIMARY KEY, n BIGINT)")
            c.sql(f"INSERT INTO t SELECT k, 0 FROM generate_series(1, {KEYS}) g (k)")
            with c.pg() as session:
                link = session.pgconn
                link.nonblocking = 0
                link.enter_pipeline_mode()
                link.send_query_params(sql.encode(), [])
                link.send_flush_request()
                link.flush()
                assert (result := link.get_result()).status == pq.ExecStatus.COMMAND_OK, result.error_message
                c.save("t", "editor", 1, "k,n\n7,100\n")
                link.pipeline_sync()
                while (result := link.get_result()) is None or result.status != pq.ExecStatus.PIPELINE_SYNC:
                    pass
                link.exit_pipeline_mode()
            if (n := c.rows("SELECT n FROM t WHERE k = 7")[0][0]) < 100:
                lost.append(f"{n} after {sql}")
    demand(not lost, f"{len(lost)} of {len(STATEMENTS)} statements overwrote a confirmed 100 with a value from the row before it: {lost}")
