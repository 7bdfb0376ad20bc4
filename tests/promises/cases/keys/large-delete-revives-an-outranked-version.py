"""P28, D12: a `DELETE` takes the outranked versions of its keys that arrive before its commit, however many keys it has.

With CONTROL=1 it has few.
"""
import contextlib
import os

import psycopg

from lab import Cluster, case, demand

CONTROL = os.environ.get("CONTROL") == "1"


@case
def _():
    with Cluster(1) as c, c.pg() as pg:
        revived = []
        for table, keys, new_key in [("a", 5000, "7,-1,1,5\n"), ("b", 100_001, "")]:
            c.sql(f"CREATE TABLE {table} (meter INT, slot INT, version INT, kwh INT, PRIMARY KEY (meter, slot)) WITH (version_column = 'version')")
            c.save(table, "p", 1, "meter,slot,version,kwh\n" + "".join(f"7,{it},2,20\n" for it in range(100 if CONTROL else keys)))
            with contextlib.suppress(psycopg.errors.SerializationFailure), pg.transaction():
                pg.execute(f"DELETE FROM {table} WHERE meter = 7")
                c.save(table, "late", 1, "meter,slot,version,kwh\n7,0,1,10\n" + new_key)
            revived += [keys] * len(c.rows(f"SELECT * FROM {table} WHERE slot = 0 AND version = 1"))
        demand(not revived, f"a version that was outranked on arrival counts after a DELETE of {revived} keys")
