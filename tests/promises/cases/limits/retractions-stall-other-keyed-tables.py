"""D76: a small keyed table stays readable while the corrections of other tables are worked in.

Two tables of latest states have 20,000 meters and 600 exports each. The newest export of each is retracted. Meanwhile a
third table gets a row and is counted, again and again. One count may take 2 s, or a fifth of the time for which the two
tables themselves are unreadable. CONTROL=1 retracts the export of only one table.
"""
# Nightly: it takes longer than a few seconds.
import os
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from _limits import arrow, save
from lab import Cluster, case, demand

METERS, EXPORTS, TABLES = 20_000, 600, ["a", "b"]


@case
def _():
    with Cluster(1, memory_bytes=256 << 20) as c, ThreadPoolExecutor(2) as pool:
        def rows(sql):
            return c.insist("POST", "/v1/query", {"sql": sql}, seconds=400)["rows"]

        def fill(table):
            c.sql(f"CREATE TABLE {table} (meter INT PRIMARY KEY, state INT)")
            for seq in range(EXPORTS):
                save(c, table, "export", seq, arrow(meter=np.arange(METERS, dtype=np.int32), state=np.full(METERS, seq, np.int32)), seconds=300)
            assert rows(f"SELECT state FROM {table} WHERE meter = 7") == [[EXPORTS - 1]]

        def undo(table):
            c.insist("DELETE", f"/v1/tables/{table}/batches/export/{EXPORTS - 1}")
            assert rows(f"SELECT state FROM {table} WHERE meter = 7") == [[EXPORTS - 2]]

        c.sql("CREATE TABLE small (id INT PRIMARY KEY)")
        list(pool.map(fill, TABLES))
        began, waits = time.monotonic(), []
        undoing = [pool.submit(undo, table) for table in TABLES[bool(os.environ.get("CONTROL")):]]
        while not all(it.done() for it in undoing):
            asked = time.monotonic()
            c.save("small", "live", len(waits), f"id\n{len(waits)}\n")
            assert rows("SELECT count(*) FROM small") == [[len(waits) + 1]]
            waits.append(time.monotonic() - asked)
            time.sleep(0.2)
        took = time.monotonic() - began
        [it.result() for it in undoing]
        print(f"the retractions took {took:.1f} s, and the slowest of {len(waits)} counts {max(waits):.1f} s")
        demand(max(waits) <= max(2, took / 5), f"a table of {len(waits)} rows was unreadable for {max(waits):.0f} of the {took:.0f} s that two other tables took")
