"""P9: a keyed table whose retention has grown takes a late row that is younger than all that have expired.

CONTROL=1 has no key.
"""
from _retention import CONTROL, ago, shorten

from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        c.sql(f"CREATE TABLE t (meter INT, ts TIMESTAMP{'' if CONTROL else ', PRIMARY KEY (meter, ts)'}) WITH (time_column = 'ts')")
        for days in (300, 1):
            c.save("t", "p", days, f"meter,ts\n1,{ago(days=days)}\n")
        shorten(c, "t", "30 days", left=1)
        c.sql("ALTER TABLE t SET (retention = '200 days')")
        status, body = c.call("PUT", "/v1/tables/t/batches/p/60", f"meter,ts\n1,{ago(days=60)}\n", content_type="text/csv")
        demand(status == 200, f"only a row of 300 days has expired, and one of 60 days gets {status} {body}")
        demand(c.rows("SELECT count(*) FROM t") == [[2]], "the late row does not count")
