"""P21, D59: a binary COPY of a 32-bit integer into a double that CREATE TABLE AS has made is refused, or keeps its value."""
import contextlib

import psycopg

from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t AS SELECT 1::float8 AS wh WHERE false")
        with contextlib.suppress(psycopg.DataError), c.pg().cursor().copy("COPY t FROM STDIN (FORMAT binary)") as copy:
            copy.set_types(["int4"])
            copy.write_row([20_000_000])
        demand((rows := c.rows("SELECT wh FROM t")) in ([], [[20_000_000]]), f"20,000,000 was confirmed, and the table has {rows}")
