"""P28: batches can be retracted after updates within the limits in http.md, of 64 MiB a statement and 4,096 batches a transaction.

CONTROL=1 has half as many batches.
"""
# Nightly: it takes longer than a few seconds.
import concurrent.futures

from _tools import CONTROL
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c, c.pg() as pg, concurrent.futures.ThreadPoolExecutor(32) as pool:
        refused = []
        for table, batches, rows, width, wheres in [("wide", 100, 500, 900, ["true"]), ("many", 2500, 2, 1, ["meter = 0", "meter = 1"])]:
            c.sql(f"CREATE TABLE {table} (seq INT, meter INT, wh INT, note TEXT)")
            seqs = range(batches // (1 + CONTROL))
            list(pool.map(lambda seq: c.save(table, "p", seq, "seq,meter,note\n" + "".join(f"{seq},{it},{'x' * width}\n" for it in range(rows))), seqs))
            pg.execute("; ".join(f"UPDATE {table} SET wh = 2 WHERE {it}" for it in wheres))
            status = c.call("DELETE", f"/v1/tables/{table}/batches/p/{seqs[-1]}")[0]
            assert status in (200, 409), status
            refused += [table] * (status == 409)
        demand(not refused, f"a retraction gets a 409 in {refused}")
