"""P1, P49: a holder that was only down, and has the last copy of a batch, gives it back.

Meanwhile 520 rows of another batch are deleted, and the other two holders lose the first one's file. CONTROL=1 deletes only 400.
"""
import time
from concurrent.futures import ThreadPoolExecutor

from lab import Cluster, case, demand
from _replicas import CONTROL, answer, files, flushed, lost, noise


@case
def _():
    with Cluster(3, erase_within_ms=3000, replace_after_ms=4000, ledger_tick_ms=10) as c:
        c.sql("CREATE TABLE t (id BIGINT, v BIGINT)")
        c.save("t", "p", 1, noise(1, 20_000))
        flushed(c)
        c.save("t", "p", 0, noise(0, 600))
        assert c.healthy()
        c.kill("n2")
        answer(c, "SELECT count(*) FROM t")
        deleted = 400 if CONTROL else 520
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda id: c.sql(f"DELETE FROM t WHERE id = {id}"), range(deleted)))
        time.sleep(10)
        c.kill("n0", "n1")
        for node in ["n0", "n1"]:
            max(files(c, node, "*.segment"), key=lambda it: it.stat().st_size).unlink()
        c.start(*c.nodes)
        status, body = answer(c, "SELECT count(v) FROM t")
        demand(status == 200 and body["rows"] == [[20_600 - deleted]],
               f"a query gets {status}, and these are listed as lost: {[it['listed'] for it in lost(c, 't', 1)]}")
