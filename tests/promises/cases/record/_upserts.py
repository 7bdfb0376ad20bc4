"""A large table `t`, in which four editors correct rows while an upsert runs."""
import concurrent.futures
import itertools
import os
import threading
import time

from lab import Cluster, demand

KEYS = 1_200_000  # So many that no try is quick enough to be given the lock.


def correct(c, has_ended, editor):
    for seq in itertools.count(editor, 4):
        if has_ended.wait(0.05):
            return
        c.save("t", f"editor{editor}", seq, f"k,n\n{seq * 7919 % KEYS + KEYS * bool(os.environ.get('CONTROL'))},1000\n", node=f"n{editor % 3}")


def ends_beside_editors(upsert):
    """Demands that a statement which adds 5 to each row ends, and does so once."""
    with Cluster(3) as c, concurrent.futures.ThreadPoolExecutor(4) as pool:
        c.sql("CREATE TABLE t (k INT PRIMARY KEY, n INT)")
        c.sql(f"INSERT INTO t SELECT k, 0 FROM generate_series(0, {KEYS - 1}) g (k)")
        has_ended, began = threading.Event(), time.monotonic()
        for editor in range(4):
            pool.submit(correct, c, has_ended, editor)
        status, reply = c.call("POST", "/v1/query", {"sql": upsert, "timeout_ms": 60_000}, timeout=70)
        has_ended.set()
        print(f"{status} after {time.monotonic() - began:.1f} s")
        demand(status == 200, f"the upsert did not end: {reply}")
        demand(c.rows("SELECT count(*) FROM t WHERE n NOT IN (5, 1000, 1005)") == [[0]], "some rows were not updated once")
