"""P56, D107: one missing reading does not let --repeated-hour swap the hours of meters whose order shows them.

The export has its newest rows first. CONTROL=1 leaves out no reading.
"""
from _feeds import CONTROL, tool, write
from lab import Cluster, case, demand

# A night in Berlin, as each wall clock with its instant.
CLOCKS = [(f"2025-10-26 0{hour}:{minute:02}", 1761433200 + 3600 * nth + 60 * minute) for nth, hour in enumerate([1, 2, 2, 3]) for minute in (0, 15, 30, 45)]
WRONG = "SELECT count(*) FROM t WHERE extract(epoch FROM ts) <> truth"


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (meter INT, ts TIMESTAMP, truth DOUBLE PRECISION, PRIMARY KEY (meter, ts))")
        rows = [f"{meter},{clock},{truth}" for meter in range(100) for clock, truth in reversed(CLOCKS)]
        if not CONTROL:
            del rows[6]
        code, said = tool(c, "load", "t", write(c, "a.csv", "meter,ts,truth", *rows), "--zone=Europe/Berlin", "--repeated-hour=earlier")
        [[wrong]] = c.rows(WRONG)
        demand(code or not wrong, f"{wrong} readings are an hour off, and load exits with 0: {said[-60:]}")
