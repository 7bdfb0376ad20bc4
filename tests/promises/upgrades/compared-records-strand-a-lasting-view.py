"""P64, P65, P6: a view with a retention and a CHECK that release 0.6 took, and which compare a row with ALL of a list, outlast the upgrade.

EARLIER names the binary of f9352a16. CONTROL=1 writes the two comparisons out.
"""
import os

import lab
from lab import Cluster, case, demand, until

THIS, EARLIER = lab.BINARY, os.path.realpath(os.environ["EARLIER"])
WHERE = "(a, b) >= (0, 0) AND (a, b) >= (0, 1)" if os.environ.get("CONTROL") else "(a, b) >= ALL (ARRAY[(0, 0), (0, 1)])"
WRITES = ["INSERT INTO t VALUES (now(), 1, 1)", "INSERT INTO checked VALUES (1, 1)"]


@case
def _():
    lab.BINARY = EARLIER
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (ts TIMESTAMPTZ, a INT, b INT) WITH (time_column = 'ts', retention = '3 seconds')")
        c.sql(f"CREATE MATERIALIZED VIEW days WITH (retention = 'forever') AS SELECT date_trunc('day', ts) AS day, count(*) AS n FROM t WHERE {WHERE} GROUP BY 1")
        c.sql(f"CREATE TABLE checked (a INT, b INT, CHECK ({WHERE}))")
        for write in WRITES:
            c.sql(write)
        assert until(lambda: c.rows("SELECT count(*) FROM t") == [[0]], 30) and c.rows("SELECT n FROM days") == [[1]]
        c.kill("n0")
        lab.BINARY = THIS
        c.start("n0")
        assert until(lambda: c.call("POST", "/v1/cluster/finalize", {})[0] == 200, 30)
        replies = {sql: c.ask(sql) for sql in ["SELECT n FROM days", *WRITES]}
        failed = [f"{sql}: {reply['error']['message']}" for sql, (status, reply) in replies.items() if status != 200]
        demand(not failed, "; ".join(failed))
