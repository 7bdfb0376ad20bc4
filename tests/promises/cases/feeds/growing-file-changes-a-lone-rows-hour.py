"""P56, D45, D107: a file without gaps is loaded while it grows through the repeated hour, and again when it is whole.
CONTROL=1 loads only the whole file."""
from _feeds import CONTROL, instants, tool, write
from lab import Cluster, case, demand


@case
def _():
    rows = [(1, "01"), (2, "01"), (1, "02"), (1, "02"), (2, "02"), (2, "02"), (1, "03"), (2, "03")]
    lines = [f"{m},2025-10-26 {h}:00,{n}" for n, (m, h) in enumerate(rows)]
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (meter INT, ts TIMESTAMP, n INT, PRIMARY KEY (meter, ts))")
        for end in [8] if CONTROL else [5, 8]:
            code, said = tool(c, "load", "t", write(c, "a.csv", "meter,ts,n", *lines[:end]), "--zone=Europe/Berlin", "--repeated-hour=earlier")
            print(code, said, instants(c))
        demand(code == 0 and list(instants(c).values()) == "23:00 23:00 00:00 01:00 00:00 01:00 02:00 02:00".split(), f"exit {code}, and the table has {instants(c)}")
