"""P56, X38: an earlier, shorter copy of a file that was loaded is not counted twice. To refuse it is fine."""
from _tools import CONTROL, count, must, tool
from lab import Cluster, case, demand


@case
def _():
    text = lambda rows: "n\n" + "".join(f"{n}\n" for n in range(rows))
    with Cluster(1) as c:
        (file := c.folder / "monday.csv").write_text(text(1000))
        (copy := c.folder / "monday.csv.bak").write_text(text(1000 if CONTROL else 990))
        must(c, "load", "t", file, "--create")
        _, said = tool(c, "load", "t", file, copy)
        demand(count(c, "t") == 1000, f"the table has {count(c, 't')} rows of a file of 1000: {said}")
