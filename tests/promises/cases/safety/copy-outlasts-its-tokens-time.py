"""operations.md: no statement runs longer than its token's max_time_ms, not even a COPY."""
import contextlib
import time

import psycopg

from lab import Cluster, case, demand


@case
def _():
    with Cluster(1, "--secure") as c:
        c.sql("CREATE TABLE t (n INT)")
        db = c.pg(token=c.insist("POST", "/v1/tokens", {"name": "brief", "rights": ["write"], "max_time_ms": 500})["token"])
        with contextlib.suppress(psycopg.errors.QueryCanceled), db.cursor().copy("COPY t FROM STDIN") as copy:
            for _ in range(10):
                copy.write(b"1\n" * 50_000)
                time.sleep(0.3)
        demand(c.rows("SELECT count(*) FROM t") == [[0]], "a COPY of 3 s has passed a limit of 0.5 s")
