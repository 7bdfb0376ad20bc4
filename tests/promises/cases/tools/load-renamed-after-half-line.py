"""P56, X38: a file that was first loaded while its first row was half written is still known once it is rotated. To refuse it is fine."""
from _tools import CONTROL, count, must, tool
from lab import Cluster, case, demand


@case
def _():
    text = "n\n" + "".join(f"{n}\n" for n in range(1000, 2000))
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (n INT)")
        file = c.folder / "meters.csv"
        for written in ("n\n1000\n" if CONTROL else "n\n10", text):
            file.write_text(written)
            must(c, "load", "t", file, "--as", file.name)
        _, said = tool(c, "load", "t", file.rename(c.folder / "meters.csv.1"))
        demand(count(c, "t") == 1000, f"the table has {count(c, 't')} rows of a file of 1000: {said}")
