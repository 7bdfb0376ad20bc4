"""P56, D45, D89: a file was once loaded while its last line was half written, and again when that was whole. After its
batches have been given up, loading it again brings all its rows back. CONTROL=1 never loads half a line."""
from _connectors import CONTROL, must, tool
from _losses import lose
from lab import Cluster, case, demand


@case
def _():
    with Cluster(3) as c:
        c.sql("CREATE TABLE t (ts TIMESTAMP, wh INT) WITH (time_column = 'ts')")
        file, text = c.folder / "rows.csv", "ts,wh\n" + "".join(f"2026-01-0{n},{n}00\n" for n in range(1, 6))
        for end in text.index(",200") + (5 if CONTROL else 3), len(text):
            file.write_text(text[:end])
            must(c, "load", "t", file)
        before = c.rows("SELECT wh FROM t ORDER BY 1")
        lose(c, "*")
        for _ in range(2):
            code, said = tool(c, "load", "t", file)
        rows = c.rows("SELECT wh FROM t ORDER BY 1")
        demand(rows == before, f"of {before} only {rows} are back; load exits with {code}: {said}")
