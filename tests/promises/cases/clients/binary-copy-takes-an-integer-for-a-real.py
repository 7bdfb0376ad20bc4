"""P21, D59: PostgreSQL refuses four bytes for a `DOUBLE PRECISION` in a binary `COPY`. ADBC sends those for a frame of 32-bit integers."""
import os

import psycopg

from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        db = c.pg()
        db.execute("CREATE TABLE readings (volts DOUBLE PRECISION)")
        try:
            with db.cursor().copy("COPY readings FROM STDIN (FORMAT binary)") as copy:
                copy.set_types(["float8" if os.environ.get("CONTROL") else "int4"])
                copy.write_row([230])
        except (psycopg.DataError, psycopg.errors.ProtocolViolation):
            return
        rows = db.execute("SELECT volts FROM readings").fetchall()
        demand(rows == [(230,)], f"230 was sent and confirmed, and the table has {rows}")
