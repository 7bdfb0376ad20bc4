"""A file of two-hour spans that is sorted by time saves no row at a wrong time, also if its opening shows only the first span.

Kind: spans of over an hour, from so many meters that 256 KiB have one time. CONTROL=1 has 100 meters.
"""
from _outside import CONTROL, tool, write
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (meter INT, ts TIMESTAMP, hour INT)")
        rows = [f"{meter},2026-01-05 {hour:02}:00-{(hour + 2) % 24:02}:00,{hour}" for hour in range(0, 24, 2) for meter in range(100 if CONTROL else 12_000)]
        code, said = tool(c, "load", "t", write(c, "day.csv", "meter,ts,hour", *rows))
        [[wrong]] = c.rows("SELECT count(*) FROM t WHERE ts <> TIMESTAMPTZ '2026-01-05 00:00+00' + hour * interval '1 hour'")
        demand(not wrong, f"exit {code}, and {wrong} rows are saved at wrong times: {said[-260:]}")
