"""P56, D45: all of a file's batches and marks are given up. Loading it again brings its rows back, though the table has had
a DELETE of another row. CONTROL=1 deletes nothing."""
from _connectors import CONTROL, must, tool, write
from _losses import lose
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (n INT, ts TIMESTAMP) WITH (time_column = 'ts')")
        must(c, "load", "t", file := write(c, "rows.csv", "n,ts", "1,2026-01-01", "2,2026-01-02"))
        c.sql("INSERT INTO t VALUES (0, '2025-01-01')")
        if not CONTROL:
            c.sql("DELETE FROM t WHERE ts = '2025-01-01'")
        lose(c, "*")
        for _ in range(2):
            code, said = tool(c, "load", "t", file)
        rows = c.rows("SELECT n FROM t ORDER BY n")
        demand(rows == [[1], [2]], f"of 2 rows {len(rows)} are back; load exits with {code}: {said.partition('error: ')[2]}")
