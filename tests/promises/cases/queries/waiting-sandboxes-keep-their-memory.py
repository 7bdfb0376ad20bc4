"""P51: cursors whose sandboxes wait for their clients, and then large groups, take no node past 1.25 times its memory.

CONTROL=1 opens no cursor.
"""
# Nightly: it takes longer than a few seconds.
import contextlib
from concurrent.futures import ThreadPoolExecutor

import psycopg
from _queries import CONTROL, MIB, Watch, save
from lab import Cluster, case

MEMORY, BATCH = 512 * MIB, 100_000
SORTED = "SELECT n, repeat(n::text, 50) FROM generate_series(1, 100000) n ORDER BY -n"


@case
def _():
    with Cluster(1, memory_bytes=MEMORY, cores=8) as c:
        c.sql("CREATE TABLE t (id BIGINT, name TEXT)")
        for seq in range(40):
            ids = range(seq * BATCH, (seq + 1) * BATCH)
            save(c, "t", "p", seq, id=ids, name=[f"{n * 7919 % 1_000_000:0200}" for n in ids])
        c.kill("n0")
        c.start("n0")
        assert c.healthy()
        with Watch(c, MEMORY) as watch:
            sessions = [c.pg() for _ in range(0 if CONTROL else 12)]
            for db in sessions:
                with contextlib.suppress(psycopg.Error):
                    db.execute(f"BEGIN; DECLARE rows CURSOR FOR {SORTED}; FETCH 1 FROM rows")
            print(f"the cursors take {watch.peak // MIB} MiB")
            groups = "SELECT count(*), max(n) FROM (SELECT name, sum(id + {}) AS n FROM t GROUP BY 1) g"
            list(ThreadPoolExecutor(12).map(lambda n: c.ask(groups.format(n), timeout_ms=15_000), range(12)))
        print(f"the peak is {watch.peak // MIB} MiB")
        watch.demand("the groups")
