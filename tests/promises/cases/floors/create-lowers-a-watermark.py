"""P33, D38: a row that is older than rows which have expired does not count, though the catalog has changed since. CONTROL=1 changes nothing."""
# Nightly: it takes longer than a few seconds.
import datetime
import os
import time

from lab import Cluster, case, demand, until


def iso(seconds):
    return str(datetime.datetime.fromtimestamp(seconds, datetime.UTC).replace(tzinfo=None))


@case
def _():
    with Cluster(3) as c:
        c.sql("CREATE TABLE t (ts TIMESTAMP, n BIGINT) WITH (time_column = 'ts', retention = '26 seconds', expiry = 'row')")
        now = int(time.time())
        c.save("t", "p", 0, "ts,n\n" + "".join(f"{iso(at)},{at}\n" for at in range(now - 24, now + 60)))
        oldest = lambda: c.rows("SELECT min(n) FROM t")[0][0]
        for turn in range(1, 6):
            before = oldest()
            assert until(lambda before=before: oldest() > before, 30), "nothing expires"
            edge = oldest()
            if not os.environ.get("CONTROL"):
                c.sql(f"CREATE MATERIALIZED VIEW v{turn} AS SELECT n % {turn + 1}, count(*) FROM t GROUP BY 1")
            reply = c.save("t", "p", turn, f"ts,n\n{iso(edge - 1)},{edge - 1}\n{iso(now + 60)},{now + 60}\n")
            demand(oldest() >= edge, f"the row of {iso(edge - 1)} had expired, and another of that time counts: {reply}")
