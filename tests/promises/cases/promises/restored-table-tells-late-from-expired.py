"""P3, P9, P33, P54: after restores and a longer retention, late batches count, and those that had expired stay away.

The tables are with and without a key, and one of each has had two longer retentions before its backup. CONTROL=1 leaves out the restores.
"""
import datetime
import itertools

from _promises import CONTROL, must
from lab import Cluster, case, demand, until

TABLES = {f"t{nth}": it for nth, it in enumerate(itertools.product(["", ", PRIMARY KEY (n, ts)"], [False, True]))}


@case
def _():
    with Cluster(1) as c:
        def put(table, producer, seq, days_ago):
            body = f"n,ts\n{seq},{datetime.date.today() - datetime.timedelta(days_ago)}\n"
            return c.call("PUT", f"/v1/tables/{table}/batches/{producer}/{seq}", body, content_type="text/csv")

        def keep(table, days, seqs):
            c.sql(f"ALTER TABLE {table} SET (retention = '{days} days')")
            assert until(lambda: c.rows(f"SELECT n FROM {table} ORDER BY n") == [[it] for it in seqs], 60), table

        expired = {table: [(0, 60)] for table in TABLES}
        for table, (key, has_floors) in TABLES.items():
            c.sql(f"CREATE TABLE {table} (n INT, ts TIMESTAMP{key}) WITH (time_column = 'ts')")
            assert put(table, "p", 0, 60)[0] == put(table, "p", 1, 1)[0] == 200
            keep(table, 30, [1])
            if has_floors:
                keep(table, 365, [1])
                assert put(table, "p", 2, 120)[0] == 200
                keep(table, 100, [1])
                keep(table, 365, [1])
                expired[table].append((2, 120))
        for nth in range(0 if CONTROL else 2):
            must(c, "backup", "--to", c.folder / f"backup{nth}")
            for table in TABLES:
                c.sql(f"DROP TABLE {table} PURGE")
            must(c, "restore", "--from", c.folder / f"backup{nth}")
        for table in TABLES:
            keep(table, 400, [1])
            for seq, days_ago in expired[table]:
                demand((reply := put(table, "p", seq, days_ago))[0] == 410, f"the expired batch {seq} of {table} gets {reply}")
            for producer, seq in ("p", 3), ("new", 4):
                demand((reply := put(table, producer, seq, 130))[0] == 200, f"a late batch of {producer} for {table} gets {reply}")
            demand((rows := c.rows(f"SELECT n FROM {table} ORDER BY n")) == [[1], [3], [4]], f"{table} has {rows}")
