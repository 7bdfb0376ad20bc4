"""P28, P30: a retraction or a replacement takes a row whose time was changed and put right again, also after the wrong time has expired.

With CONTROL=1 nothing expires.
"""
from _retention import CONTROL, ago, shorten

from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (meter INT, ts TIMESTAMP, kwh INT) WITH (time_column = 'ts', retention = '90 days')")
        c.save("t", "old", 1, f"meter,ts,kwh\n0,{ago(days=61)},0\n")
        for meter in (1, 2):
            c.save("t", "collector", meter, f"meter,ts,kwh\n{meter},{ago(days=1)},10\n")
        c.sql("UPDATE t SET ts = ts - interval '60 days' WHERE meter > 0")
        c.sql("UPDATE t SET ts = ts + interval '60 days' WHERE meter > 0")
        if not CONTROL:
            shorten(c, "t", "30 days", 2)
        c.insist("DELETE", "/v1/tables/t/batches/collector/1")
        c.save("t", "mended", "1?replaces=collector/2", f"meter,ts,kwh\n2,{ago(days=1)},11\n")
        rows = c.rows("SELECT meter, kwh FROM t WHERE meter > 0 ORDER BY 1, 2")
        demand(rows == [[2, 11]], f"after meter 1 was retracted and meter 2 replaced, the table has {rows}")
