"""P56: `--create` keeps a code as it is written or stops, also if the first file has only codes that look like numbers."""
from _connectors import CONTROL, tool
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        files = [c.folder / "berlin.csv", c.folder / "dresden.csv"]
        for file, code in zip(files, ("10115", "01067")):
            file.write_text(f"postcode,wh\n{code},1\n")
        _, said = tool(c, "load", "t", *(files[::-1] if CONTROL else files), "--create")
        rows = c.rows("SELECT postcode FROM t")
        demand(["01067"] in rows or len(rows) == 1 and "--type" in said, f"the table has {rows}")
