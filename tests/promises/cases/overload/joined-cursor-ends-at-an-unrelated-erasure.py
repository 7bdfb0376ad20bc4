"""clients.md, "A cursor reads one snapshot": a bill of January that joins its tariffs goes on when a row of March is erased.

CONTROL=1 leaves out the join.
"""
import psycopg

from lab import Cluster, case, demand, until
from _overload import CONTROL, is_erased

ROWS = 100_000


@case
def _():
    with Cluster(1, erase_within_ms=6000) as c:
        c.sql("CREATE TABLE readings (meter INT, ts TIMESTAMPTZ, wh INT) WITH (time_column = 'ts')")
        c.sql("CREATE TABLE tariffs AS SELECT g AS meter, 3 AS price FROM generate_series(0, 99) g")
        c.sql(f"INSERT INTO readings SELECT g % 100, timestamptz '2026-01-01' + g * interval '10 seconds', g FROM generate_series(0, {ROWS}) g")
        c.sql("INSERT INTO readings VALUES (1, '2026-03-01', 1)")
        priced = "wh * 3 FROM readings" if CONTROL else "wh * price FROM readings JOIN tariffs USING (meter)"
        bill = c.pg()
        bill.execute("SET statement_timeout = '90s'")
        bill.execute(f"BEGIN; DECLARE bill CURSOR FOR SELECT ts, {priced} WHERE ts < '2026-02-01' ORDER BY 1; FETCH 1 FROM bill")
        c.sql("DELETE FROM readings WHERE ts = '2026-03-01'")
        assert until(lambda: is_erased(c, "readings"), 60)
        try:
            outcome = len(bill.execute("FETCH ALL FROM bill").fetchall())
        except psycopg.Error as error:
            outcome = f"{error.sqlstate} {error}"
        demand(outcome == ROWS, f"after the erasure of a row of March, the cursor over January gives {outcome}")
