"""P56, D45, D107: a file without gaps is sorted by local time alone, with ties in their order of arrival. It is loaded
while it ends within the repeated hour, and again when it is whole. CONTROL=1 loads only the whole file."""
from _feeds import CONTROL, count, tool, write
from lab import Cluster, case, demand


@case
def _():
    rows = [(h, minute, n, m) for n, h in enumerate([1, 2, 2, 3]) for minute in (0, 30) for m in (1, 2)]
    lines = [f"{m},2025-10-26 0{h}:{minute:02},{1761433200 + 3600 * n + 60 * minute}" for h, minute, n, m in sorted(rows)]
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (meter INT, ts TIMESTAMP, truth INT, PRIMARY KEY (meter, ts))")
        for end in [16] if CONTROL else [10, 16]:
            code, said = tool(c, "load", "t", write(c, "a.csv", "meter,ts,truth", *lines[:end]), "--zone=Europe/Berlin", "--repeated-hour=earlier")
        wrong = count(c, "t WHERE extract(epoch FROM ts) <> truth")
        demand(code == 0 and not wrong and count(c, "t") == 16, f"{wrong} rows have the wrong hour, and the whole file exits with {code}: {said[-260:]}")
