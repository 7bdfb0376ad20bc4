"""sql.md: a stream breaks off only if rows within its times go, and a longer retention takes none. CONTROL=1 keeps the short retention."""
# Nightly: it takes longer than a few seconds.
import psycopg
from _retention import CONTROL, ago, shorten
from lab import Cluster, case, demand

ROWS = 1_500_000


@case
def _():
    with Cluster(3) as c, c.pg() as db:
        c.sql("CREATE TABLE t (n INT, ts TIMESTAMP) WITH (time_column = 'ts', expiry = 'row')")
        c.save("t", "p", 1, f"n,ts\n1,{ago(days=40)}\n")
        c.sql(f"INSERT INTO t SELECT n, '{ago(days=1)}' FROM generate_series(1, {ROWS}) n")
        shorten(c, "t", "30 days", ROWS)
        db.execute("BEGIN; DECLARE export CURSOR FOR SELECT * FROM t; FETCH 1 FROM export")
        if not CONTROL:
            c.sql("ALTER TABLE t SET (retention = '10 years')")
        try:
            rest = db.execute("MOVE ALL FROM export").rowcount
        except psycopg.Error as error:
            rest = f"{error.sqlstate}: {error}"
        demand(rest == ROWS - 1, f"the rest of the cursor gave {rest}")
