"""P56, D107: in a pipe too, a meter's only 02:00, which is the second, is saved as that or refused. CONTROL=1 writes its offset."""
from _feeds import CONTROL, instants, tool, write
from lab import Cluster, case, demand


@case
def _():
    rows = ["1,2025-10-26 01:00,0", "1,2025-10-26 02:00,1", "1,2025-10-26 02:00,2", f"2,2025-10-26 02:00{':00+01:00' if CONTROL else ''},3"]
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (meter INT, ts TIMESTAMP, n INT, PRIMARY KEY (meter, ts))")
        piped = write(c, "a.csv", "meter,ts,n", *rows).read_bytes()
        code, _ = tool(c, "load", "t", "--zone=Europe/Berlin", "--repeated-hour=earlier", "--series=meter", input=piped)
        demand(code or instants(c)[3] == "01:00", f"the last row is an hour early: {instants(c)}")
