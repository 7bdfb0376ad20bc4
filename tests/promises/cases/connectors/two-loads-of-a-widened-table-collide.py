"""P56: two loads of one file at once both succeed, also if the table has gained columns beyond 16. CONTROL=1 creates it that wide."""
# Nightly: it is a race.
from concurrent.futures import ThreadPoolExecutor

from _connectors import CONTROL, count, tool, write
from lab import Cluster, case, demand, until

ROWS = 1_500_000


@case
def _():
    with Cluster(1) as c:
        c.sql(f"CREATE TABLE t (ts TIMESTAMP, {', '.join(f'c{n} INT' for n in range(17 if CONTROL else 16))}) WITH (time_column = 'ts')")
        if not CONTROL:
            c.sql("ALTER TABLE t ADD c16 INT")
        file = write(c, "rows.csv", "ts,c0", *(f"2026-01-01,{n}" for n in range(ROWS)))
        with ThreadPoolExecutor() as pool:
            first = pool.submit(tool, c, "load", "t", file)
            assert until(lambda: count(c, "t"), 60)
            ends = [tool(c, "load", "t", file), first.result()]
        demand(count(c, "t") == ROWS and not any(code for code, _ in ends), f"{count(c, 't')} of {ROWS} rows count: {ends}")
