"""clients.md, "A transaction may ... write 4,096 batches of 8 MiB": 5,000 single rows are within that, whatever another client keeps open.

CONTROL=1 commits the other client's UPDATE first.
"""
# Nightly: it takes longer than a few seconds.
import psycopg

from lab import Cluster, case, demand
from _overload import CONTROL


@case
def _():
    with Cluster(1) as c, c.pg() as corrector, c.pg() as loader:
        c.sql("CREATE TABLE readings (meter INT, ts TIMESTAMPTZ, wh INT, note TEXT) WITH (time_column = 'ts', retention = '10 years')")
        c.sql("CREATE TABLE invoices (id INT, body TEXT)")
        for day in range(365):
            c.sql(f"INSERT INTO readings SELECT g, now() - interval '{day} days', 1, repeat('x', 250) FROM generate_series(1, 600) g")
        corrector.execute("BEGIN; UPDATE readings SET wh = wh + 1")
        if CONTROL:
            corrector.execute("COMMIT")
        try:
            with loader.transaction():
                for done in range(5000):
                    loader.execute("INSERT INTO invoices VALUES (%s, %s)", [done, "y" * 20_000])
        except psycopg.Error as error:
            demand(False, f"beside an open UPDATE of another table, a transaction fails after {done} rows: {error.sqlstate} {error}")
