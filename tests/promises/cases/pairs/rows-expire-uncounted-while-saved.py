"""P1, P64: with `expiry = 'row'`, each confirmed row is in the view that outlives it, unless its batch's reply counts it in `expired_rows`."""
# Nightly: it takes longer than a few seconds.
import datetime
import itertools
import time
from concurrent.futures import ThreadPoolExecutor

from lab import Cluster, case, demand


@case
def _():
    with Cluster(3) as c:
        c.sql("CREATE TABLE t (ts TIMESTAMP) WITH (time_column = 'ts', retention = '10 seconds', expiry = 'row')")
        c.sql("CREATE MATERIALIZED VIEW kept WITH (retention = 'forever') AS SELECT count(*) FROM t")
        deadline = time.monotonic() + 40

        def produce(producer):
            counted = 0
            for seq in itertools.takewhile(lambda _: time.monotonic() < deadline, itertools.count()):
                times = [datetime.datetime.now(datetime.UTC) - datetime.timedelta(seconds=age) for age in range(-60, 60)]
                reply = c.save("t", producer, seq, "ts\n" + "\n".join(map(str, times)))
                assert not reply["duplicate"]
                counted += len(times) - reply.get("expired_rows", 0)
                time.sleep(0.1)
            return counted
        confirmed = sum(ThreadPoolExecutor(4).map(produce, "abcd"))
        kept = c.rows("SELECT * FROM kept")[0][0]
        demand(kept == confirmed, f"{confirmed} rows were confirmed as counting, and the view has {kept}")
