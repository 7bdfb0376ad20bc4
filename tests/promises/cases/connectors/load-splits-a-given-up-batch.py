"""P56, D45: a file is loaded into a table that has had a 17th column added, and its second batch is retracted.
After a give-up, its new rows are still loaded, run after run. CONTROL=1 creates the table that wide."""
from _connectors import CONTROL, count, must, tool, write
from _losses import batch, lose
from lab import Cluster, case, demand

BATCH = 61_680


@case
def _():
    with Cluster(1) as c:
        def file(more):
            return write(c, "rows.csv", "ts,c0", *(f"2026-01-01,{n}" for n in range(2 * BATCH + more)))

        c.sql(f"CREATE TABLE t (ts TIMESTAMP, {', '.join(f'c{n} INT' for n in range(16 if CONTROL else 15))}) WITH (time_column = 'ts')")
        if not CONTROL:
            c.sql("ALTER TABLE t ADD c15 INT")
        must(c, "load", "t", file(1))
        c.insist("DELETE", f"/v1/tables/t/batches/{batch(c, '~0', BATCH)['producer']}/{BATCH}")
        lose(c, "*")
        must(c, "load", "t", file(2))
        code, said = tool(c, "load", "t", file(3))
        demand(count(c, "t") == BATCH + 3, f"{count(c, 't')} of {BATCH + 3} rows count; load exits with {code}: {said}")
