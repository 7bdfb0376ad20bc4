"""P56, D45: a file's last line has no line break, and is given up with its mark. Loading the file again brings it back, though
the table has had a DELETE of another row. CONTROL=1 deletes nothing."""
# Nightly: it takes longer than a few seconds.
from _connectors import CONTROL, must, tool
from _losses import batch, lose
from lab import Cluster, case, demand


@case
def _():
    with Cluster(6) as c:
        c.sql("CREATE TABLE t (n INT, ts TIMESTAMP) WITH (time_column = 'ts')")
        for n in range(10, 60):
            (file := c.folder / f"{n}.csv").write_text(f"n,ts\n{n},2026-01-01\n{n},2026-01-02")
            must(c, "load", "t", file)
            mark, line, cut = (batch(c, ending, 1, f"load~{n}.csv")["partition"] for ending in ("~open13", "~0", "~cuts"))
            if mark == line != cut:
                break
        assert mark == line != cut
        if not CONTROL:
            c.sql("INSERT INTO t VALUES (0, '2025-01-01')")
            c.sql("DELETE FROM t WHERE ts = '2025-01-01'")
        lose(c, mark)
        for _ in range(2):
            _, said = tool(c, "load", "t", file, "--as", file.name)
        rows = c.rows(f"SELECT n FROM t WHERE n = {n}")
        demand(len(rows) == 2, f"of 2 rows {len(rows)} are back: {said.partition('error: ')[2]}")
