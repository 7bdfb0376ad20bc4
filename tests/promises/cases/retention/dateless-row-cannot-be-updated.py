"""D10, D14: UPDATE and a new type work on a table whose time column is a DATE, also if a row has no date.

CONTROL=1 gives that row a date.
"""
from lab import Cluster, case, demand
from _retention import CONTROL

CHANGES = ["UPDATE t SET wh = 2", "ALTER TABLE t ALTER COLUMN wh TYPE BIGINT", "ALTER TABLE t ADD COLUMN state TEXT DEFAULT 'open'"]


@case
def _():
    with Cluster(3) as c:
        c.sql("CREATE TABLE t (day DATE, wh INT) WITH (time_column = 'day')")
        c.save("t", "p", 1, f"day,wh\n2026-01-01,1\n{'2026-01-01' * CONTROL},1\n")
        refused = [reply for sql in CHANGES if (reply := c.ask(sql))[0] != 200]
        demand(not refused, f"{len(refused)} of {len(CHANGES)} statements are refused: {refused[:1]}")
