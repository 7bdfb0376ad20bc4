"""P63: a large UPDATE ends while its keys are being corrected, on both protocols, and tries its WHERE on the corrections. CONTROL=1 sends none."""
# Nightly: it is a race.
import concurrent.futures
import itertools
import os
import threading

import psycopg

from lab import Cluster, case, demand

KEYS = 600_000
UPDATE = "UPDATE t SET n = n + 1 WHERE is_estimate"


def correct(c, first, has_ended):
    """Gives one key after another an actual reading, and a second one a new estimate."""
    for k in itertools.count(first, 20):
        if has_ended.is_set() or os.environ.get("CONTROL") or k + 1 >= KEYS:
            return
        c.save("t", f"corrector{first}", k, f"k,n,is_estimate\n{k},-1,false\n{k + 1},1000,true\n", node="n1")


@case
def _():
    with Cluster(3) as c, c.pg() as pg, concurrent.futures.ThreadPoolExecutor(2) as pool:
        c.sql("CREATE TABLE t (k INT PRIMARY KEY, n INT, is_estimate BOOLEAN)")
        c.sql(f"INSERT INTO t SELECT k, 0, true FROM generate_series(0, {KEYS - 1}) g (k)")
        has_ended = threading.Event()
        correctors = [pool.submit(correct, c, first, has_ended) for first in (0, 10)]
        try:
            answer = c.sql(UPDATE, timeout_ms=30_000)
            returned = pg.execute(f"{UPDATE} RETURNING k, n")
            count, returned = returned.rowcount, dict(returned.fetchall())
        except psycopg.errors.QueryCanceled:
            demand(False, "the UPDATE did not end")
        finally:
            has_ended.set()
        [it.result() for it in correctors]
        [[estimates]] = c.rows("SELECT count(*) FROM t WHERE is_estimate", as_of=answer["snapshot"])
        demand(answer["rows_affected"] == estimates, f"{answer['rows_affected']} rows were counted, and {estimates} updated")
        demand(count == len(returned), f"{count} rows were counted, and {len(returned)} returned")
        for k, n, is_estimate in c.rows("SELECT * FROM t"):
            is_right = n == -1 if not is_estimate else n in (1000, returned[k]) and returned[k] in (2, 1001, 1002)
            demand(is_right, f"key {k} has {n}, and {returned.get(k)} was returned")
