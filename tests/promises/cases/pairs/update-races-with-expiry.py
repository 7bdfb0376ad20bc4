"""P1, P64: a confirmed correction is in the view that outlives its row, also if the row expired just then."""
# Nightly: it takes longer than a few seconds.
import datetime
import time
from concurrent.futures import ThreadPoolExecutor

from lab import Cluster, case, demand

METERS, SECONDS = 6, 45


@case
def _():
    with Cluster(3) as c:
        c.sql("CREATE TABLE t (meter INT, ts TIMESTAMP, n INT, PRIMARY KEY (meter, ts)) WITH (time_column = 'ts', retention = '5 seconds')")
        c.sql("CREATE MATERIALIZED VIEW kept WITH (retention = 'forever') AS SELECT count(*), sum(n) FROM t")
        now, deadline = datetime.datetime.now(datetime.UTC), time.monotonic() + SECONDS
        c.save("t", "p", 1, "meter,ts,n\n" + "".join(f"{meter},{now + datetime.timedelta(seconds=second)},0\n" for meter in range(METERS) for second in range(SECONDS)))

        def count_up(meter):
            confirmed = 0
            while time.monotonic() < deadline:
                status, answer = c.ask(f"UPDATE t SET n = n + 1 WHERE meter = {meter}", f"n{meter % 3}")
                assert status in (200, 410, 503), answer
                confirmed += answer.get("rows_affected", 0)
            return confirmed
        confirmed = sum(ThreadPoolExecutor(METERS).map(count_up, range(METERS)))
        kept = c.rows("SELECT * FROM kept")
        demand(kept == [[METERS * SECONDS, confirmed]], f"{confirmed} updates of {METERS * SECONDS} rows were confirmed, and the view has {kept}")
