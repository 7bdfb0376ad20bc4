"""D44, P56: readings with their own name and time are no total, though the last is the sum of three by chance. CONTROL=1 makes it 4."""
from _feeds import CONTROL, tool, write
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (meter INT, ts TIMESTAMP, kwh NUMERIC(9, 3))")
        rows = [f"{m},2025-01-01 00:{n}0,0.{n + 3}1" for n, m in enumerate([1, 1, 1, 4 if CONTROL else 3])]
        code, said = tool(c, "load", "t", write(c, "a.csv", "meter,ts,kwh", *rows))
        demand(code == 0, said)
