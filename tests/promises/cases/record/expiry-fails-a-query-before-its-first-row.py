"""sql.md: a stream breaks off for an expiry only after its first row, and a write then reads again or fails with 40001.

A batch expires each second under counts over joins, copies and updates. CONTROL=1 keeps the rows for an hour.
"""
# Nightly: it takes longer than a few seconds.
import collections
import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from _common import CONTROL, at
from lab import Cluster, case, demand

SECONDS = 25
STATEMENTS = [
    "SELECT count(*) FROM t a JOIN t b USING (id)",
    "SELECT count(*) FROM t a FULL JOIN t b USING (id)",
    "SELECT count(*) FROM (SELECT id FROM t UNION ALL SELECT wh FROM t) twice",
    "INSERT INTO copies SELECT id FROM t WHERE id % 1000 = 0",
    "BEGIN; UPDATE t SET wh = 2 WHERE id % 1000 = 0; ROLLBACK",
]


def feed(c):
    for seq in itertools.count():
        now = at(0)
        rows = "".join(f"{seq * 1000 + n},{now},1\n" for n in range(1000))
        c.call("PUT", f"/v1/tables/t/batches/feed/{seq}", "id,ts,wh\n" + rows, content_type="text/csv")
        time.sleep(0.2)


@case
def _():
    with Cluster(3, slice_bytes=1 << 16) as c:
        c.sql(f"CREATE TABLE t (id BIGINT, ts TIMESTAMP, wh BIGINT) WITH (time_column = 'ts', retention = '{'1 hour' if CONTROL else '5 seconds'}')")
        c.sql("CREATE TABLE copies (id BIGINT)")
        threading.Thread(target=feed, args=(c,), daemon=True).start()
        deadline = time.monotonic() + SECONDS

        def failures(sql):
            found = []
            with c.pg() as db:
                while time.monotonic() < deadline:
                    try:
                        db.execute(sql, prepare=False)
                    except psycopg.Error as error:
                        db.execute("ROLLBACK")
                        if error.sqlstate != "40001" or not sql.startswith("BEGIN"):
                            found.append(f"{error.sqlstate} for {sql[:40]}")
            return found
        failed = collections.Counter(itertools.chain(*ThreadPoolExecutor(len(STATEMENTS)).map(failures, STATEMENTS)))
        demand(not failed, f"they got {dict(failed)}")
