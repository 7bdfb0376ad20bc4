"""P37: a transaction that has truncated a view with a retention no longer sees its history, unless the read is refused."""
import contextlib

import psycopg
from _pairs import with_history

from lab import Cluster, case, demand


@case
def _():
    with Cluster(3) as c, c.pg() as connection:
        with_history(c)
        connection.execute("BEGIN; TRUNCATE kept")
        with contextlib.suppress(psycopg.errors.FeatureNotSupported):
            rows = connection.execute("SELECT * FROM kept").fetchall()
            demand(rows == [(7, 110)], f"it sees {rows}, and only 110 is left")
