"""D3, D58, P21: with `pg_temp` first in `search_path`, a new table is temporary, as in PostgreSQL.

A job makes a scratch table under the name of a lasting one, and empties it. CONTROL=1 makes another temporary table first.
"""
import os

import psycopg

from lab import Cluster, case, demand


@case
def _():
    with Cluster(3) as c:
        c.sql("CREATE TABLE totals AS SELECT 1 AS n")
        db = c.pg()
        if os.environ.get("CONTROL"):
            db.execute("CREATE TEMP TABLE other (n INT)")
        try:
            for sql in ["SET search_path = pg_temp, public", "CREATE TABLE scratch (n INT)", "CREATE TABLE IF NOT EXISTS totals (n INT)", "TRUNCATE totals"]:
                db.execute(sql)
        except psycopg.errors.FeatureNotSupported:
            return
        is_shared, left = c.ask("SELECT * FROM scratch")[0] == 200, c.rows("SELECT count(*) FROM totals")[0][0]
        demand(not is_shared and left == 1, f"others see the new table: {is_shared}; public.totals has {left} rows of 1")
