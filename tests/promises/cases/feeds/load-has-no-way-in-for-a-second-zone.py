"""P6, D44: a file with local times, and a column that names another zone, has a flag that gets it in rightly.

The user takes each way that the refusal names. CONTROL=1 writes the second column in UTC.
"""
from _feeds import CONTROL, tool, write
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        file = write(c, "a.csv", "ts,exported", "2025-07-01 12:00," + ("2025-07-02 12:00 UTC" if CONTROL else "2025-07-02 08:00 EDT"))
        outcomes = {}
        for nth, flags in enumerate([["--zone=America/Chicago"], ["--zone=America/New_York"], []]):
            c.sql(f"CREATE TABLE t{nth} (ts TIMESTAMP, exported TIMESTAMP)")
            code, _ = tool(c, "load", f"t{nth}", file, *flags)
            outcomes["".join(flags) or "no zone"] = "refused" if code else c.rows(f"SELECT * FROM t{nth}")[0]
        demand(["2025-07-01T17:00:00Z", "2025-07-02T12:00:00Z"] in outcomes.values(), f"noon in Chicago is never 17:00Z: {outcomes}")
