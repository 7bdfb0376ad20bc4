"""A last line that is the sum of all above it, in every column of numbers, is not saved as a reading.
The load stops, and names its line and the flag that leaves it out.

Kind: any line below the table that fits the columns' types. CONTROL=1 has no such line.
"""
from _outside import CONTROL, count, must, tool, write
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        days = [f"2025-01-{day:02} 00:00;2025-01-{day + 1:02} 00:00;{day},25000;{2 * day},50000;" for day in range(1, 21)]
        total = [] if CONTROL else ["2025-01-01 00:00;2025-01-21 00:00;215,00000;430,00000;"]
        code, said = tool(c, "load", "t", write(c, "days.csv", "vanaf;tot;laag;hoog;", *days, *total), "--create")
        if code:
            demand("line 22" in said and "--skip-last-lines" in said and not count(c, "t"), said[-200:])
            must(c, "load", "t", c.folder / "days.csv", "--skip-last-lines", "1")
        [[low]] = c.rows("SELECT sum(laag) FROM t")
        demand(float(low) == 215, f"215 kWh have become {low}")
