"""P9, D6, P47: a batch is refused rather than saved without a row that is within the retention, whatever one node's clock says.

The retention of a table with versions has grown, and one node's clock is ahead. CONTROL=1 leaves that clock right.
"""
import datetime
import os

from lab import Cluster, case, demand, until


def rows(meter, *hours_ago):
    now = datetime.datetime.now(datetime.UTC)
    return "meter,ts,version\n" + "".join(f"{meter},{now - datetime.timedelta(hours=hours)},1\n" for hours in hours_ago)


@case
def _():
    with Cluster(3) as c:
        c.sql("CREATE TABLE t (meter BIGINT, ts TIMESTAMP, version INT, PRIMARY KEY (meter, ts)) WITH (time_column = 'ts', version_column = 'version')")
        c.save("t", "p", 1, rows(1, 25, 1))
        c.sql("ALTER TABLE t SET (retention = '1 day')")
        assert until(lambda: c.rows("SELECT count(*) FROM t") == [[1]], 60), "nothing expired"
        c.sql("ALTER TABLE t SET (retention = '3 days')")
        c.kill("n2")
        c.start("n2", env={} if os.environ.get("CONTROL") else c.clock("+2d"))
        assert c.healthy() and c.healthy(node="n2")
        for meter, node in enumerate(["n0", "n2"], 2):
            status, reply = c.call("PUT", f"/v1/tables/t/batches/p/{meter}", rows(meter, 40, 1), node=node, content_type="text/csv")
            [[saved]] = c.rows(f"SELECT count(*) FROM t WHERE meter = {meter}")
            print(node, status, reply)
            assert status in (200, 400, 409), "no verdict"
            demand(saved == (2 if status == 200 else 0), f"{node} confirms a batch without its row of 40 hours ago, under a retention of 3 days: {reply}")
