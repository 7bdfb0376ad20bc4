"""P28, D46: a file is loaded into a keyed table, its last day is deleted, and a 17th column is added. After a give-up,
loading it again brings no deleted row back. CONTROL=1 adds no column."""
from _connectors import CONTROL, must, tool, write
from _losses import lose
from lab import Cluster, case, demand


@case
def _():
    with Cluster(6) as c:
        c.sql(f"CREATE TABLE t (ts TIMESTAMP, {', '.join(f'c{n} INT' for n in range(15))}, PRIMARY KEY (c0, ts)) WITH (time_column = 'ts')")
        for n in range(12):
            c.save("t", f"p{n}", 0, f"ts,c0\n2025-12-31,{n}\n")
        must(c, "load", "t", file := write(c, "rows.csv", "ts,c0", *(f"2026-01-0{1 + n // 63_000},{n}" for n in range(65_000))))
        c.sql("DELETE FROM t WHERE ts >= '2026-01-02'")
        if not CONTROL:
            c.sql("ALTER TABLE t ADD c15 INT")
        lose(c, "*")
        code, said = tool(c, "load", "t", file)
        [[count]] = c.rows("SELECT count(*) FROM t WHERE ts >= '2026-01-02'")
        demand(not count, f"{count} deleted rows count again; load exits with {code}: {said}")
