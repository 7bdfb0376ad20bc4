"""P56, D107: two meters, hourly, sorted by local time. The second lacks its later 02:00, so its earlier one is saved as that or refused.
CONTROL=1 leaves no gap."""
from _feeds import CONTROL, instants, tool, write
from lab import Cluster, case, demand


@case
def _():
    rows = [(1, "01"), (2, "01"), (1, "02"), (1, "02"), (2, "02"), *[(2, "02")] * CONTROL, (1, "03"), (2, "03")]
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (meter INT, ts TIMESTAMP, n INT, PRIMARY KEY (meter, ts))")
        file = write(c, "a.csv", "meter,ts,n", *(f"{m},2025-10-26 {h}:00,{n}" for n, (m, h) in enumerate(rows)))
        code, _ = tool(c, "load", "t", file, "--zone=Europe/Berlin", "--repeated-hour=earlier")
        demand(code or instants(c)[4] == "00:00", f"row 4 is an hour late: {instants(c)}")
