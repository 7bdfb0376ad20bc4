"""P64, D18: a view whose retention was lengthened keeps each row that its table takes, or the row is refused.

The old row comes while the view is dropped, or is committed just after the new retention. CONTROL=1 never shortens the views' retention.
"""
import contextlib

import psycopg

from lab import Cluster, case, demand, until
from _retention import CONTROL, ago, await_rows, shorten


def while_dropped(c, longer, insert):
    c.sql(longer)
    c.sql("DROP MATERIALIZED VIEW v")
    c.ask(insert)
    c.sql("UNDROP MATERIALIZED VIEW v")


def in_a_transaction(c, longer, insert):
    with contextlib.suppress(psycopg.errors.SerializationFailure), c.pg() as pg, pg.transaction():
        pg.execute(insert)
        c.sql(longer)


@case
def _():
    with Cluster(3) as c:
        losses = []
        for backfill in while_dropped, in_a_transaction:
            c.sql("CREATE TABLE t (ts TIMESTAMP, wh INT) WITH (time_column = 'ts')")
            c.sql("CREATE MATERIALIZED VIEW v WITH (retention = 'forever') AS SELECT ts::date AS day, sum(wh) AS wh FROM t GROUP BY 1")
            for days in 200, 1:
                c.save("t", "p", days, f"ts,wh\n{ago(days=days)},{days}\n")
            shorten(c, "t", "50 days", left=1)
            if not CONTROL:
                c.sql("ALTER MATERIALIZED VIEW v SET (retention = '100 days')")
                await_rows(c, "SELECT count(*) FROM v", [[1]])
            backfill(c, "ALTER MATERIALIZED VIEW v SET (retention = 'forever')", f"INSERT INTO t VALUES ('{ago(days=300)}', 300), ('{ago(days=40)}', 40)")
            before = c.rows("SELECT wh FROM v ORDER BY day")
            c.sql("ALTER TABLE t SET (retention = '30 days')")
            assert until(lambda: c.rows("SELECT count(*) FROM t") == [[1]] or "would lose" in str(c.state()["problems"]), 90)
            if (after := c.rows("SELECT wh FROM v ORDER BY day")) != before:
                losses.append(f"{backfill.__name__}: the view had {before}, and has {after} after an expiry")
            c.sql("DROP TABLE t PURGE")
        demand(not losses, "; ".join(losses))
