"""P20, D8: a look back to a time from before an upgrade is exact or refused, whatever kind of change came just before it.

CONTROL=1 makes the changes on this release.
"""
import datetime
import time

from _releases import CONTROL, EARLIER, THIS, upgrade, use
from lab import Cluster, case, demand

CHANGES = {
    "SELECT sum(v) FROM made": ["CREATE TABLE made AS SELECT 2 AS v"],
    "SELECT * FROM doubled": ["CREATE OR REPLACE VIEW doubled AS SELECT 2 * sum(v) AS v FROM quiet"],
    "SELECT sum(v) FROM old": ["ALTER TABLE old RENAME TO older", "ALTER TABLE new RENAME TO old"],
    "SELECT sum(w) FROM widened": ["ALTER TABLE widened ADD w BIGINT DEFAULT 2"],
    "SELECT count(*) FROM deleted": ["DELETE FROM deleted WHERE v = 1"],
    "SELECT count(*) FROM emptied": ["TRUNCATE emptied"],
}


@case
def _():
    use(THIS if CONTROL else EARLIER)
    with Cluster(1) as c:
        for v, table in enumerate(["deleted", "quiet", "old", "new", "widened", "emptied"], 1):
            c.sql(f"CREATE TABLE {table} AS SELECT {v} AS v")
        c.sql("CREATE VIEW doubled AS SELECT sum(v) AS v FROM quiet")
        time.sleep(45)
        for statement in sum(CHANGES.values(), []):
            c.sql(statement)
        then, due = datetime.datetime.now(datetime.UTC).isoformat(), {sql: c.rows(sql) for sql in CHANGES}
        if not CONTROL:
            upgrade(c)
        replies = {sql: c.ask(sql, as_of=then) for sql in CHANGES}
        wrong = {sql: (due[sql], status, reply.get("rows")) for sql, (status, reply) in replies.items() if status != 410 and reply.get("rows") != due[sql]}
        demand(not wrong, f"these are the answers of that time, and what is said now: {wrong}")
