"""P44, P51: a keyed table answers after every row of one large batch has been updated three times.

CONTROL=1 updates only a few rows.
"""
import os

from lab import Cluster, case, demand

METERS, CHANGED = 150_000, 100 if os.environ.get("CONTROL") else 150_000


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (meter BIGINT, ts TIMESTAMP, wh BIGINT, PRIMARY KEY (meter, ts)) WITH (time_column = 'ts')")
        c.save("t", "p", 0, "meter,ts,wh\n" + "".join(f"{meter},2026-01-01,0\n" for meter in range(METERS)))
        for updates in 1, 2, 3:
            c.sql(f"UPDATE t SET wh = wh + 1 WHERE meter < {CHANGED}")
            status, answer = c.ask("SELECT count(*), sum(wh) FROM t")
            demand(status == 200, f"after {updates} updates: {answer}")
            demand([int(it) for it in answer["rows"][0]] == [METERS, updates * CHANGED], f"after {updates} updates: {answer['rows']}")
