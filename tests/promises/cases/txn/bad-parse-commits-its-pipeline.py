"""P21, P36: a Parse with a syntax error fails, and rolls back what came before it since the last Sync. CONTROL=1 also binds and runs that statement."""
import os

import psycopg

from lab import Cluster, case, demand

CONTROL = os.environ.get("CONTROL") == "1"


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (n INT)")
        db = c.pg()
        wire = db.pgconn
        wire.enter_pipeline_mode()
        wire.send_query_params(b"INSERT INTO t VALUES (1)", None)
        wire.send_prepare(b"next", b"SELEC 1")
        if CONTROL:
            wire.send_query_prepared(b"next", None)
        wire.pipeline_sync()
        wire.nonblocking = 0
        wire.flush()
        replies = []
        while "PIPELINE_SYNC" not in replies:
            if result := wire.get_result():
                replies.append(psycopg.pq.ExecStatus(result.status).name)
        rows = c.rows("SELECT n FROM t")
        demand(not rows, f"the replies are {replies}, and the table has {rows}, where PostgreSQL gives 42601 and saves nothing")
