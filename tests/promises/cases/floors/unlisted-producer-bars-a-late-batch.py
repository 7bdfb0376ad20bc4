"""P6, P9, D6, D30: after a retention has grown, a late batch is taken from a producer that came after 65,536 others.

Each of 65,600 meters sends its own batch. CONTROL=1 has 65,000 of them.
"""
# Nightly: it takes longer than a few seconds.
import datetime
import os
from concurrent.futures import ThreadPoolExecutor

from lab import Cluster, case, demand, until

METERS, SENDERS = 65_000 if os.environ.get("CONTROL") else 65_600, 256


def row(meter, days_ago):
    return f"meter,ts\n{meter},{datetime.date.today() - datetime.timedelta(days_ago)}\n"


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (meter BIGINT, ts TIMESTAMP) WITH (time_column = 'ts')")
        c.save("t", "meter-0", 1, row(0, 40))

        def send(first):
            for meter in range(first, METERS, SENDERS):
                c.save("t", f"meter-{meter}", 2, row(meter, 1))
        with ThreadPoolExecutor(SENDERS) as senders:
            list(senders.map(send, range(SENDERS)))
        c.sql("ALTER TABLE t SET (retention = '30 days')")
        assert until(lambda: c.rows("SELECT count(*) FROM t") == [[METERS]], 60), "nothing expired"
        c.sql("ALTER TABLE t SET (retention = '1 year')")
        status, reply = c.call("PUT", "/v1/tables/t/batches/newcomer/1", row(7, 50), content_type="text/csv")
        demand(status == 200, f"a new batch of 50 days ago gets a {status} under a retention of a year: {reply}")
