"""P9, X33: once a retention is longer, rows are taken that are late by less than it, though a newer batch has expired before.

CONTROL=1 lets no batch expire.
"""
# Nightly: a busy machine can miss one of its deadlines.
from lab import Cluster, case, demand, until
from _ledger import CONTROL, at, count, put


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (ts TIMESTAMP) WITH (time_column = 'ts', retention = '5 seconds')")
        if not CONTROL:
            c.save("t", "p", 1, f"ts\n{at(5)}\n")
            assert until(lambda: count(c, "t") == 0, 60), "nothing expired"
        c.sql("ALTER TABLE t SET (retention = '10 years')")
        status, body = put(c, "t", "q/1", f"ts\n{at(-47 * 3600)}\n")
        demand(status == 200, f"under a retention of 10 years, a new producer's row that is 47 hours late gets {status} {body}")
