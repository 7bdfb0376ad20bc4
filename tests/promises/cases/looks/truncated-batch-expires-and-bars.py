"""P20: a batch that expires after a TRUNCATE bars no look back at a snapshot which had done without it.

CONTROL=1 keeps the table for ever.
"""
# Nightly: a busy machine can miss one of its deadlines.
import datetime
import time

from _looks import CONTROL

from lab import Cluster, case, demand, until


@case
def _():
    with Cluster(3) as c:
        retention = "forever" if CONTROL else "15 seconds"
        c.sql(f"CREATE TABLE t (ts TIMESTAMP) WITH (time_column = 'ts', retention = '{retention}')")
        now = datetime.datetime.now(datetime.UTC).replace(tzinfo=None)
        before = c.save("t", "p", 0, f"ts\n{now}\n")["snapshot"]
        c.sql("TRUNCATE t")
        after = c.save("t", "p", 1, f"ts\n{now + datetime.timedelta(hours=1)}\n")["snapshot"]
        if CONTROL:
            time.sleep(20)
        else:
            assert until(lambda: c.ask("SELECT count(*) FROM t", as_of=before)[0] == 410, 90), "the batch did not expire"
        status, answer = c.ask("SELECT count(*) FROM t", as_of=after)
        demand(answer.get("rows") == [[1]], f"the snapshot after the TRUNCATE has all its rows, and gets {status} {answer}")
