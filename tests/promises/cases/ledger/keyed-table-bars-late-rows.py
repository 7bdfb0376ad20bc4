"""P9: once a retention is longer, a keyed table too takes a new key that is older than a row which has expired.

CONTROL=1 has no key.
"""
from lab import Cluster, case, demand, until
from _ledger import CONTROL, at, count, put


@case
def _():
    with Cluster(1) as c:
        key = "" if CONTROL else ", PRIMARY KEY (meter, ts)"
        c.sql(f"CREATE TABLE t (meter INT, ts TIMESTAMP{key}) WITH (time_column = 'ts')")
        c.save("t", "p", 1, f"meter,ts\n1,{at(-40 * 86_400)}\n")
        c.sql("ALTER TABLE t SET (retention = '30 days')")
        assert until(lambda: count(c, "t") == 0, 60), "nothing expired"
        c.sql("ALTER TABLE t SET (retention = '10 years')")
        status, body = put(c, "t", "q/1", f"meter,ts\n2,{at(-50 * 86_400)}\n")
        demand(status == 200, f"under a retention of 10 years, a new meter's row that is 50 days late gets {status} {body}")
