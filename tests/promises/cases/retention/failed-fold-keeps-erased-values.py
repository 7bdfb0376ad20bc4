"""P32: once an erasure is done no folder has the removed values, also if a fold of their rows into a view had failed.

Two replicas are down when a customer's row falls due, and it is deleted meanwhile. CONTROL=1 deletes it before it is due.
"""
# Nightly: it takes longer than a few seconds.
import time

from lab import Cluster, case, demand, until
from _retention import CONTROL, ago, await_rows

NAME = "QXZKWVJ"


@case
def _():
    with Cluster(6, erase_within_ms=6000) as c:
        assert c.healthy()
        c.sql("CREATE TABLE t (customer TEXT, ts TIMESTAMP, wh INT) WITH (time_column = 'ts')")
        c.sql("CREATE MATERIALIZED VIEW totals WITH (retention = 'forever') AS SELECT customer, sum(wh) FROM t GROUP BY 1")
        c.save("t", "p", 1, f"customer,ts,wh\n{NAME},{ago(days=40)},100\nother,{ago(days=40)},7\n")
        assert c.healthy()
        home = c.insist("GET", "/v1/tables/t/batches")["partition"]
        down = sorted(next(it["replicas"] for it in c.state()["partitions"] if it["id"] == home))[1:]
        c.kill(*down)
        await_rows(c, "SELECT count(*) FROM t", [[2]])
        for sql in ["ALTER TABLE t SET (retention = '30 days')", f"DELETE FROM t WHERE customer = '{NAME}'"][::-1 if CONTROL else 1]:
            c.sql(sql)
            time.sleep(3)
        c.start(*down)
        await_rows(c, "SELECT count(*) FROM t", [[0]])
        assert c.sql(f"DELETE FROM totals WHERE customer = '{NAME}'")["rows_affected"] == 0
        assert until(lambda: c.rows("SELECT bool_and(done) FROM system.erasures") == [[True]], 90)
        c.pause(*c.nodes)
        found = [str(it.relative_to(c.folder)) for node in c.nodes for it in c.data(node).rglob("*") if it.is_file() and NAME.encode() in it.read_bytes()]
        demand(not found, f"the erasure is done, and the customer's name is in {found}")
