"""P56, D45: a table is truncated, and a file's batches and marks are given up. The file's new row is still loaded.
CONTROL=1 deletes the rows by a condition instead."""
from _connectors import CONTROL, must, tool, write
from _losses import lose
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (n INT, ts TIMESTAMP) WITH (time_column = 'ts')")
        lines = ["n,ts", "10,2026-01-01", "20,2026-01-02"]
        must(c, "load", "t", write(c, "rows.csv", *lines))
        c.sql("DELETE FROM t WHERE n < 50" if CONTROL else "TRUNCATE t")
        lose(c, "*")
        for _ in range(2):
            code, said = tool(c, "load", "t", write(c, "rows.csv", *lines, "70,2026-01-03"))
        rows = c.rows("SELECT n FROM t")
        demand(rows == [[70]], f"the table has {rows}; load exits with {code}: {said.partition('error: ')[2]}")
