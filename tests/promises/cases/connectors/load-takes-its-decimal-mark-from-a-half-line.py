"""D44, D45: a number that its writer has not finished does not decide how the whole lines of a growing file are read."""
from _connectors import CONTROL, tool
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (meter INT, wh DECIMAL(12,3))")
        file, text = c.folder / "export.csv", "meter;wh\n1;1.234\n2;987\n3;1.250\n"
        file.write_text(text if CONTROL else text[:-2])
        code, _ = tool(c, "load", "t", file)
        file.write_text(text)
        tool(c, "load", "t", file)
        _, said = tool(c, "load", "t", file, "--decimal-comma")
        rows = c.rows("SELECT wh FROM t ORDER BY meter")
        demand(rows == [["1234.000"], ["987.000"], ["1250.000"]], f"the first load exits with {code}, and the table keeps {rows}: {said}")
