"""P21: a column that CREATE TABLE AS has computed as a double takes no four bytes in a binary COPY, though a REAL was among
its alternatives. CONTROL=1 has no REAL among them."""
import psycopg
from _race import CONTROL
from lab import Cluster, case, demand

QUERIES = ["coalesce(r, d * 2) FROM a", "CASE WHEN d > 0 THEN r ELSE r * 1000 END FROM a", "r FROM a UNION ALL SELECT sqrt(d) FROM a"]


@case
def _():
    with Cluster(1) as c, c.pg() as pg:
        pg.execute(f"CREATE TABLE a (r {'FLOAT8' if CONTROL else 'REAL'}, d FLOAT8)")
        for nth, query in enumerate(QUERIES):
            pg.execute(f"CREATE TABLE t{nth} AS SELECT {query}")
            try:
                with pg.cursor().copy(f"COPY t{nth} FROM STDIN (FORMAT binary)") as copy:
                    copy.write_row([1_000_000_000])
            except psycopg.errors.BadCopyFileFormat:
                continue
            stored = c.rows(f"SELECT * FROM t{nth}")
            demand(stored == [[1e9]], f"a column made by {query} stores 1000000000 as {stored}")
