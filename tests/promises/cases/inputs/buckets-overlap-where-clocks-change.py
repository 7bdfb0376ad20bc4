"""Each bucket of time_bucket is all the time from its start until that of the next, however far the zone's clocks are changed.

Kind: a width that does not divide the change, or a start within a repeated hour. CONTROL=1 asks for quarter hours.
"""
from itertools import pairwise

from _outside import CONTROL
from lab import Cluster, case, demand

CHANGES = {"Antarctica/Troll": ["2024-03-31", "2024-10-27"], "Australia/Lord_Howe": ["2024-04-06 14:00", "2024-10-05 14:00"],
           "Europe/London": ["2024-03-31", "2024-10-27"]}


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (zone TEXT, ts TIMESTAMP) WITH (time_column = 'ts')")
        for zone, days in CHANGES.items():
            for day in days:
                c.sql(f"INSERT INTO t SELECT '{zone}', TIMESTAMPTZ '{day}' + i * interval '5 minutes' FROM generate_series(-72, 96) i")
        for zone in CHANGES:
            for minutes in [15] if CONTROL else [40, 45, 50, 70, 90, 100, 180]:
                start = f"time_bucket('{minutes} minutes', ts, '{zone}')"
                buckets = c.rows(f"SELECT {start}::text, min(ts)::timestamptz::text, max(ts)::timestamptz::text FROM t WHERE zone = '{zone}' GROUP BY 1 ORDER BY 1")
                for one, later in pairwise(buckets):
                    demand(one[0] <= one[1] and one[2] < later[0], f"{start} gives these starts, first and last rows: {one}, {later}")
