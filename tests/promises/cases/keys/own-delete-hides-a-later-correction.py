"""P2, P13, P28: after a transaction's DELETE, its reads have the rows of a batch that was confirmed since, or fail with 40001.

The batch corrects a key that the DELETE has taken, and adds one that it has not. CONTROL=1 has it bring a new key in the first one's place.
"""
import os

import psycopg

from lab import Cluster, case, demand

METER = 200_000 if os.environ.get("CONTROL") else 7


@case
def _():
    with Cluster(3) as c:
        c.sql("CREATE TABLE t (meter INT, ts TIMESTAMP, kwh INT, PRIMARY KEY (meter, ts)) WITH (time_column = 'ts')")
        c.sql("INSERT INTO t SELECT meter, '2026-01-01', 1 FROM generate_series(1, 120000) meter")
        with c.pg() as pg:
            try:
                with pg.transaction():
                    pg.execute("DELETE FROM t WHERE ts < '2026-02-01'")
                    c.save("t", "p", 1, f"meter,ts,kwh\n{METER},2026-01-01,5\n8,2026-02-01,6\n")
                    seen = pg.execute("SELECT meter, kwh FROM t ORDER BY 2").fetchall()
                    deleted = pg.execute(f"DELETE FROM t WHERE meter = {METER}").rowcount
            except psycopg.errors.SerializationFailure:
                return
        left = c.rows(f"SELECT meter, kwh FROM t WHERE meter = {METER}")
        demand(len(seen) == 2 and not left, f"the transaction read {seen} of a confirmed batch of two rows; its DELETE of the meter took {deleted} and left {left}")
