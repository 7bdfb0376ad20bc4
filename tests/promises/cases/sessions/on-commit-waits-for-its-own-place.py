"""D72, D3: a token with `--max-concurrent 1` may run one statement at a time, also on a temporary table with `ON COMMIT`.

CONTROL=1 allows the token two.
"""
import os

import psycopg

from lab import Cluster, case, demand


@case
def _():
    with Cluster(3, "--secure") as c:
        c.sql("CREATE SCHEMA s")
        limit = 2 if os.environ.get("CONTROL") else 1
        token = c.insist("POST", "/v1/tokens", {"name": "job", "rights": ["read"], "schemas": ["s"], "max_concurrent": limit})["token"]
        db = c.pg(token=token)
        for sql in ["CREATE TEMP TABLE a (n INT) ON COMMIT DELETE ROWS", "INSERT INTO a VALUES (1)", "CREATE TEMP TABLE b (n INT) ON COMMIT DROP"]:
            try:
                db.execute(sql)
            except psycopg.Error as error:
                demand(False, f"the token's only session got {error.sqlstate} for {sql}: {error}")
