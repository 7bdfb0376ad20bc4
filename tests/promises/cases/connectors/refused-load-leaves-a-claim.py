"""P56: a file that was refused while its first row was half written is loaded once it has grown.

CONTROL=1 loads only the grown file.
"""
from _connectors import CONTROL, count, tool
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (meter INT, wh INT)")
        file = c.folder / "readings.csv"
        for text in ["meter,wh\n,", "meter,wh\n,5\n2,3\n"][CONTROL:]:
            file.write_text(text)
            _, said = tool(c, "load", "t", file)
        demand(count(c, "t") == 2, said)
