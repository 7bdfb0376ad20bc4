"""P33: an updated row expires with its old batch, also if the table gets its retention after the UPDATE.

The table has one batch for each of 60 days, and one for today. CONTROL=1 leaves out the UPDATE.
"""
from lab import Cluster, case, demand, until
from _retention import CONTROL, ago


@case
def _():
    with Cluster(3) as c:
        c.sql("CREATE TABLE t (ts TIMESTAMP, wh INT) WITH (time_column = 'ts')")
        for days in [*range(400, 460), 0]:
            c.save("t", "p", days, f"ts,wh\n{ago(days=days)},1\n")
        if not CONTROL:
            c.sql("UPDATE t SET wh = 2")
        c.sql("ALTER TABLE t SET (retention = '1 year')")
        left = lambda: c.rows("SELECT count(*) FROM t WHERE ts < now() - interval '399 days'")[0][0]
        demand(until(lambda: not left(), 20), f"{left()} rows of over 399 days outlast a retention of a year")
