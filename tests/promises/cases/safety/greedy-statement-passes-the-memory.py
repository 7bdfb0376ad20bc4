"""P51: twelve statements at once, whose costly keys are made of a long constant, take no node past 1.25 times its memory.

CONTROL=1 makes the constant short.
"""
# Nightly: the peak of its memory varies with the timing.
from concurrent.futures import ThreadPoolExecutor

from _safety import CONTROL, MIB, Watch
from lab import Cluster, case

CLIENTS, MEMORY = 12, 512 * MIB


@case
def _():
    with Cluster(1, memory_bytes=MEMORY, cores=8) as c:
        c.sql("CREATE TABLE t (id BIGINT, word TEXT)")
        for seq in range(20):
            c.save("t", "p", seq, "id,word\n" + "".join(f"{seq * 10_000 + n},w{n % 1000}\n" for n in range(10_000)))
        key = f"array_to_string(string_to_array(word || '{'x' * (3 if CONTROL else 3000)}', NULL), id::text)"
        sql = f"SELECT count(*) FROM (SELECT 1 FROM t GROUP BY {key}) g"
        with Watch(c, MEMORY) as watch:
            list(ThreadPoolExecutor(CLIENTS).map(lambda _: c.ask(sql, timeout_ms=3000, cache=False), range(CLIENTS)))
        watch.demand("the statements")
