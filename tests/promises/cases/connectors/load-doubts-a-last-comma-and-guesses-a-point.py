"""D44: only the last number of a file with tabs shows its decimal comma. `load` stops, or saves 1.234 as 1234.

CONTROL=1 ends the file with a line break.
"""
from _connectors import CONTROL, tool
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (meter INT, kwh DECIMAL(12,3))")
        file = c.folder / "export.tsv"
        file.write_text("meter\tkwh\n1\t1.234\n2\t12,5" + "\n" * CONTROL)
        _, said = tool(c, "load", "t", file)
        rows = c.rows("SELECT kwh FROM t WHERE meter = 1")
        demand(rows in ([], [["1234.000"]]), f"1234 is saved as {rows}: {said}")
