"""D44, P56: readings are no total, though the last meter's id is the sum of those above. CONTROL=1 makes it one more."""
from _feeds import CONTROL, tool, write
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (meter INT, ts TIMESTAMP, kwh NUMERIC(9, 3))")
        one_time = ["meter,ts,kwh", *(f"{m},2025-01-01 00:00,0.{n + 3}1" for n, m in enumerate([1, 2, 3, 6 + CONTROL]))]
        code, said = tool(c, "load", "t", write(c, "a.csv", *one_time))
        demand(code == 0, said)
