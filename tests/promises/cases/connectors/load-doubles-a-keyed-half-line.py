"""P56, D45: a line gives one row. If its half was saved and has been updated since, "it is left as it is", also in a table
with a key. CONTROL=1 leaves the UPDATE out."""
from _connectors import CONTROL, must, tool
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (wh INT, meter INT PRIMARY KEY, checked BOOLEAN)")
        file = c.folder / "a.csv"
        file.write_text("wh,meter\n10,1001\n20,10")
        must(c, "load", "t", file)
        if not CONTROL:
            c.sql("UPDATE t SET checked = true")
        file.write_text("wh,meter\n10,1001\n20,1002\n")
        code, said = tool(c, "load", "t", file)
        rows = c.rows("SELECT meter, wh FROM t ORDER BY 1")
        demand(len(rows) == 2, f"two lines gave {rows}; exit code {code}, {said[-110:]}")
