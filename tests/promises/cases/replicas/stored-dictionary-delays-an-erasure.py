"""P32: an idle cluster erases within a short `erase_within_ms`, also if its workers have stored dictionaries of series.

CONTROL=1 deletes the rows of a table that has no such dictionary.
"""
# Nightly: a busy machine can miss one of its deadlines.
import os
import time

from lab import Cluster, case, demand


@case
def _():
    with Cluster(3, erase_within_ms=3000) as c:
        c.sql("CREATE TABLE t (meter BIGINT, ts TIMESTAMP, kwh INT) WITH (time_column = 'ts')")
        for hour in range(8):
            c.save("t", "p", hour, "meter,ts,kwh\n" + "".join(f"{meter},2027-01-01 0{hour}:00:00,{meter % 7}\n" for meter in range(300)))
        c.sql("CREATE TABLE u (meter BIGINT)")
        c.sql("INSERT INTO u VALUES (0), (1)")
        time.sleep(3)
        c.sql(f"DELETE FROM {'u' if os.environ.get('CONTROL') else 't'} WHERE meter = 0")
        deleted = time.monotonic()
        while c.rows("SELECT bool_and(done) FROM system.erasures") != [[True]] and time.monotonic() < deleted + 30:
            time.sleep(0.05)
        took = time.monotonic() - deleted
        print(f"the erasure took {took:.2f} s")
        demand(took <= 3, f"the deadline is 3 s, and the erasure took {took:.1f} s")
