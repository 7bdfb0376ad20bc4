"""P54, P64, P1: a view whose retention was once shorter refuses a row that it could not keep, after a restore as before it.

CONTROL=1 leaves out the restore.
"""
import datetime

from _backups import CONTROL, must
from lab import Cluster, case, demand, until


def row(days):
    return f"ts,wh\n{datetime.datetime.now(datetime.UTC) - datetime.timedelta(days=days)},{days}\n"


@case
def _():
    with Cluster(1) as c:
        def await_rows(name, due):
            assert until(lambda: c.rows(f"SELECT wh FROM {name} ORDER BY 1") == due, 60), (name, due)

        c.sql("CREATE TABLE t (ts TIMESTAMP, wh INT) WITH (time_column = 'ts')")
        c.sql("CREATE MATERIALIZED VIEW v WITH (retention = '10 years') AS SELECT ts::date AS day, sum(wh) AS wh FROM t GROUP BY 1")
        c.save("t", "p", 1, row(100))
        c.sql("ALTER TABLE t SET (retention = '35 days')")
        await_rows("t", [])
        c.sql("ALTER MATERIALIZED VIEW v SET (retention = '90 days')")
        await_rows("v", [])
        c.sql("ALTER MATERIALIZED VIEW v SET (retention = '10 years')")
        must(c, "backup", "--to", c.folder / "nightly")
        if not CONTROL:
            c.sql("DROP TABLE t CASCADE PURGE")
            must(c, "restore", "--from", c.folder / "nightly")
        status, reply = c.call("PUT", "/v1/tables/t/batches/p/2", row(30) + row(120).split("\n", 1)[1], content_type="text/csv")
        if status == 400:
            return
        assert status == 200, reply
        await_rows("v", [[30], [120]])
        c.sql("ALTER TABLE t SET (retention = '25 days')")
        await_rows("t", [])
        kept = c.rows("SELECT wh FROM v ORDER BY 1")
        demand(kept == [[30], [120]], f"rows of 30 and 120 days ago were confirmed and have expired, and the view of ten years has {kept}")
