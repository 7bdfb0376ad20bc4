"""P28, P31: a meter that is deleted while one of its batches is given up does not return when that batch is sent again.

The runbook says that a batch which a removal may have touched is a duplicate or gets a 409. CONTROL=1 gives the table no key.
"""
import os
import shutil

from lab import Cluster, case, demand, until

KEY = "" if os.environ.get("CONTROL") else ", PRIMARY KEY (meter, ts)"
OLD = "meter,ts,wh\n7,2026-01-01,5\n8,2026-01-01,5\n"


@case
def _():
    with Cluster(3) as c:
        c.sql(f"CREATE TABLE t (meter INT, ts TIMESTAMP, wh INT{KEY}) WITH (time_column = 'ts')")
        c.save("t", "p", 1, OLD)
        c.kill(*c.nodes)
        for node in c.nodes:
            shutil.rmtree(c.data(node) / "shards")
        c.start(*c.nodes)
        assert until(lambda: c.call("POST", "/v1/tables/t/lost/give-up", {"batches": 1})[0] == 200, 60)
        c.save("t", "p", 2, "meter,ts,wh\n7,2026-01-02,1\n")
        c.sql("DELETE FROM t WHERE meter = 7")
        reply = c.call("PUT", "/v1/tables/t/batches/p/1", OLD, content_type="text/csv")
        assert reply[0] in (200, 409), reply
        rows = c.rows("SELECT * FROM t WHERE meter = 7")
        demand(not rows, f"the old batch got {reply}, and the deleted meter has {rows}")
