"""P64, P61: the rules of version 11 hold for what a release of version 10 has stored.

It needs that release: run FILE EARLIER_BINARY view|retraction. With CONTROL=1 the new release stores it all.
"""
import sys

from _retention import CONTROL, ago, await_rows, shorten

import lab
from lab import Cluster, case, demand, until

NEW = lab.BINARY


def upgrade(c):
    lab.BINARY = NEW
    for node in list(c.nodes):
        c.kill(node)
        c.start(node)
        c.healthy()
    if not until(lambda: c.call("POST", "/v1/cluster/finalize")[0] == 200, 30):
        raise RuntimeError("the upgrade was not finalized")


def view(c):
    c.sql("CREATE TABLE t (ts TIMESTAMP, wh INT) WITH (time_column = 'ts')")
    c.sql("CREATE MATERIALIZED VIEW v WITH (retention = 'forever') AS SELECT ts::date AS day, sum(wh) AS wh FROM t GROUP BY 1")
    for days in (200, 60, 1):
        for producer in range(20):
            c.save("t", f"p{producer}", days, f"ts,wh\n{ago(days=days)},{days}\n")
    shorten(c, "t", "50 days", left=20)
    c.sql("ALTER MATERIALIZED VIEW v SET (retention = '100 days')")
    await_rows(c, "SELECT count(*) FROM v", [[2]])
    upgrade(c)
    status, answer = c.ask("ALTER MATERIALIZED VIEW v SET (retention = 'forever')")
    demand(status == 200, f"the table has only yesterday's rows, but a longer retention of its view gets {status} {answer}")


def retraction(c):
    c.sql("CREATE TABLE k (id INT PRIMARY KEY, v INT)")
    c.save("k", "p", 1, "id,v\n1,-1\n")
    c.save("k", "p", 2, "id,v\n1,2\n")
    c.sql("ALTER TABLE k ADD CHECK (v > 0)")
    upgrade(c)
    c.call("DELETE", "/v1/tables/k/batches/p/2")
    demand(not (rows := c.rows("SELECT * FROM k WHERE v <= 0")), f"{rows} counts under CHECK (v > 0)")


@case
def _():
    lab.BINARY = NEW if CONTROL else sys.argv[1]
    with Cluster(3) as c:
        {"view": view, "retraction": retraction}[sys.argv[2]](c)
