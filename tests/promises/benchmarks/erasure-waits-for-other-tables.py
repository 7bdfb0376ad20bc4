"""P32: a table's erasure is finished in time, and 15 s, though other tables have removals all the while. CONTROL=1 gives those none."""
import itertools
import os
import time

from lab import Cluster, case, demand

WITHIN_S, OTHERS = 9, 0 if os.environ.get("CONTROL") else 8


@case
def _():
    with Cluster(6, erase_within_ms=1000 * WITHIN_S) as c:
        for nth in range(OTHERS + 1):
            c.sql(f"CREATE TABLE t{nth} AS SELECT n FROM generate_series(0, 999) AS n")
        for turn in itertools.count():
            if turn == 20:
                c.sql("DELETE FROM t0 WHERE n = 0")
                began = time.monotonic()
            elif turn > 20:
                status, took = c.rows("SELECT done, waiting_for FROM system.erasures WHERE table_name = 't0'"), time.monotonic() - began
                if status[0][0]:
                    return print(f"it took {took:.0f} s")
                demand(took < WITHIN_S + 15, f"after {took:.0f} s it still waits for {status[0][1]}")
            if OTHERS:
                c.sql(f"DELETE FROM t{1 + turn % OTHERS} WHERE n = {turn}")
            time.sleep(0.4)
