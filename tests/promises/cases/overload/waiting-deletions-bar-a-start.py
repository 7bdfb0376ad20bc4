"""P44: a worker catches up although the deletions that have waited for it, in many tables, are larger than one message.

CONTROL=1 has few tables.
"""
# Nightly: it takes longer than a few seconds.
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor

from lab import Cluster, case, demand, until

TABLES = [f"t{nth}" for nth in range(3 if os.environ.get("CONTROL") else 20)]


@case
def _():
    def delete_from(table):
        for nth in range(32):
            long = random.randbytes(500_000).hex()
            ends = time.monotonic() + 10
            while c.ask(f"DELETE FROM {table} WHERE name = '{nth}' OR name > 'z{long}'")[0] != 200 and time.monotonic() < ends:
                time.sleep(1)

    with Cluster(9, erase_within_ms=3000, replace_after_ms=3_600_000, memory_bytes=4 << 30) as c:
        for table in [*TABLES, "small"]:
            c.sql(f"CREATE TABLE {table} (name TEXT)")
            for producer in range(12):
                c.save(table, f"p{producer}", 1, "name\n" + "".join(f"{nth}\n" for nth in range(40)))
        worker = next(node["id"] for node in c.state()["nodes"] if node["roles"] == ["worker"])
        c.kill(worker)
        list(ThreadPoolExecutor(10).map(delete_from, TABLES))
        demand(c.ask("DELETE FROM small WHERE name = '1'")[0] == 200, "the other tables' deletions bar a small one")
        c.start(worker)
        is_done = until(lambda: c.state()["healthy"] and c.rows("SELECT bool_and(done) FROM system.erasures") == [[True]], 150)
        demand(is_done, f"the worker has not caught up after 150 s: {c.state()['problems']}")
