"""D72, D63: a `COPY FROM` is a statement. It counts against its token's `max_concurrent`, and `system.queries` lists it."""
# Nightly: a busy machine can miss one of its deadlines.
import contextlib
import os

import psycopg

from lab import Cluster, case, demand, until


@case
def _():
    with Cluster(1, "--secure") as c, contextlib.ExitStack() as running:
        token = c.insist("POST", "/v1/tokens", {"name": "etl", "rights": ["read", "write"], "max_concurrent": 1})["token"]
        c.sql("CREATE TABLE t AS SELECT n FROM generate_series(1, 500000) AS g (n)")
        sessions, begun = [c.pg(token=token) for _ in range(4)], 0
        for db in sessions:
            with contextlib.suppress(psycopg.errors.InsufficientResources):
                if os.environ.get("CONTROL"):
                    db.execute("BEGIN; DECLARE rows CURSOR FOR SELECT n FROM t; FETCH 1 FROM rows")
                else:
                    running.enter_context(db.cursor().copy("COPY t FROM STDIN")).write("1\n" * 500000)
                begun += 1
        listed = until(lambda: c.rows("SELECT pid FROM system.queries WHERE token = 'etl'"), 3) or []
        running.close()
        demand(begun == len(listed) == 1, f"a token with max_concurrent 1 ran {begun} statements at once, and system.queries listed {len(listed)}")
