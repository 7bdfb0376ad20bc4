"""D10, D60: writes to different rows do not conflict, also if the other write's old row is erased before the commit.

With CONTROL=1 it is not erased.
"""
import os

import psycopg

from lab import Cluster, case, demand, until

CONTROL = os.environ.get("CONTROL") == "1"


@case
def _():
    with Cluster(1, erase_within_ms=86_400_000 if CONTROL else 3000) as c, c.pg() as updater, c.pg() as deleter:
        c.sql("CREATE TABLE t (meter INT, ts TIMESTAMP, kwh INT) WITH (time_column = 'ts')")
        for meter in (1, 2, 3):
            c.save("t", "p", meter, f"meter,ts,kwh\n{meter},2026-0{meter}-01,10\n")
        updater.execute("BEGIN; UPDATE t SET kwh = 11 WHERE meter = 1 AND ts = '2026-01-01'")
        deleter.execute("BEGIN; DELETE FROM t WHERE meter = 2 AND ts = '2026-02-01'")
        c.sql("DELETE FROM t WHERE meter = 3 AND ts = '2026-03-01'")
        assert CONTROL or until(lambda: c.rows("SELECT done FROM system.erasures") == [[True]], 90)
        failures = []
        for it in (updater, deleter):
            try:
                it.execute("COMMIT")
            except psycopg.Error as error:
                failures.append(f"{error.sqlstate} {error}")
        demand(not failures, f"{len(failures)} of 2 commits failed beside the erasure of another meter and month: {failures[:1]}")
