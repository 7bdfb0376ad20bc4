"""D44, D45: a file grows by the postcode 01067, and the same `load --create` is run again. It stops, or keeps the zero.

CONTROL=1 has that line from the start.
"""
from _connectors import CONTROL, must, tool, write
from lab import Cluster, case, demand

LINES = ["meter,zip", "1,10115", "2,01067"]


@case
def _():
    with Cluster(1) as c:
        must(c, "load", "t", write(c, "meters.csv", *LINES[:2 + CONTROL]), "--create")
        _, said = tool(c, "load", "t", write(c, "meters.csv", *LINES), "--create")
        rows = c.rows("SELECT zip FROM t WHERE meter = 2")
        demand(rows in ([], [["01067"]]), f"01067 is saved as {rows}: {said}")
