"""P49, B5: an answer that lacks given-up rows names them, also if they expire while the query runs.

The query counts a whole table, reads another for a second or so, and then counts the first one's newest rows.
CONTROL=1 leaves out that last part.
"""
# Nightly: it takes longer than a few seconds.
import datetime
import os
import random
import time

from cases.replicas._replicas import files, flushed, lost
from lab import Cluster, case, demand

ROWS, RETENTION_S = 50_000, 30
SLOW = f"SELECT 2, count(*) FROM u WHERE {'md5(' * 12}n::text{')' * 12} > '0'"


@case
def _():
    with Cluster(1) as c:
        c.sql(f"CREATE TABLE t (ts TIMESTAMP, noise BIGINT) WITH (time_column = 'ts', retention = '{RETENTION_S} seconds')")
        began, now, chance = time.monotonic(), datetime.datetime.now(datetime.timezone.utc).replace(tzinfo=None), random.Random(1)
        for seq in range(2):
            older = files(c, "n0", "*.segment")
            c.save("t", "p", seq, "ts,noise\n" + "".join(f"{now},{chance.getrandbits(60)}\n" for _ in range(ROWS)))
            flushed(c)
        [newer] = set(files(c, "n0", "*.segment")) - set(older)
        c.kill("n0")
        newer.unlink()
        c.start("n0")
        assert sum(it["batches"] for it in lost(c, "t")) == 1
        c.insist("POST", "/v1/tables/t/lost/give-up", {"batches": 1})
        c.sql("CREATE TABLE u (n INT)")
        c.sql("INSERT INTO u SELECT * FROM generate_series(1, 500000)")
        parts = ["SELECT 1, count(*) FROM t", SLOW, f"SELECT 3, count(*) FROM t WHERE ts > '{now + datetime.timedelta(seconds=5)}'"]
        sql, counts = " UNION ALL ".join(parts[:2] if os.environ.get("CONTROL") else parts), []
        while 0 not in counts:
            assert time.monotonic() < began + RETENTION_S + 40, "nothing expired"
            answer = c.sql(sql, cache=False)
            counts.append(count := dict(answer["rows"])[1])
            demand(not count or answer.get("given_up"), f"it counts {count} of {2 * ROWS} rows, with complete = {answer['complete']} and nothing given up")
        assert len(counts) > 1, "the rows expired too soon"
