"""P6: a complete, regular file in local time loads without a flag, with or without a key.

One meter is read only at midnight. CONTROL=1 leaves it out.
"""
from _feeds import CONTROL, tool, write
from lab import Cluster, case, demand

# A night in Berlin, as each wall clock with its instant.
CLOCKS = [(f"2025-10-26 0{hour}:{minute:02}", 1761433200 + 3600 * nth + 60 * minute) for nth, hour in enumerate([1, 2, 2, 3]) for minute in (0, 15, 30, 45)]
WRONG = "SELECT count(*) FROM t WHERE extract(epoch FROM ts) <> truth"


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (meter INT, ts TIMESTAMP, truth DOUBLE PRECISION)")
        rows = [f"{meter},{clock},{truth}" for meter in range(100) for clock, truth in CLOCKS]
        daily = [] if CONTROL else ["100,2025-10-26 00:00,1761429600"]
        code, said = tool(c, "load", "t", write(c, "a.csv", "meter,ts,truth", *rows, *daily), "--zone=Europe/Berlin")
        demand(code == 0 and c.rows(WRONG) == [[0]], f"a complete file is refused: {said[-230:]}")
