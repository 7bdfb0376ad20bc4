"""P56, D44: one meter's late row is not taken for the turn of the clocks, when no meter's own clock turns back.

A log in the order of arrival is loaded at 02:50 of summer time. CONTROL=1 has no row late.
"""
from _feeds import CONTROL, tool, write
from lab import Cluster, case, demand


@case
def _():
    rows = [(meter, quarter) for quarter in range(8) for meter in range(100)]
    if not CONTROL:
        # The last reading of 02:15 arrives after the first of 02:30.
        rows[599], rows[600] = rows[600], rows[599]
    lines = (f"{meter},2025-10-26 0{1 + quarter // 4}:{15 * (quarter % 4):02},{1761433200 + 900 * quarter}" for meter, quarter in rows)
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (meter INT, ts TIMESTAMP, truth DOUBLE PRECISION, PRIMARY KEY (meter, ts))")
        code, said = tool(c, "load", "t", write(c, "a.csv", "meter,ts,truth", *lines), "--zone=Europe/Berlin")
        [[wrong]] = c.rows("SELECT count(*) FROM t WHERE extract(epoch FROM ts) <> truth")
        demand(code or not wrong, f"{wrong} readings are an hour late, and load exits with 0: {said[-60:]}")
