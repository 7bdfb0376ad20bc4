"""D15, P21: `CASCADE` drops the views that read a table, also another session's temporary one, as in PostgreSQL.

CONTROL=1 makes a lasting view instead.
"""
import os

from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c, c.pg() as analyst:
        c.sql("CREATE TABLE t (k INT, n INT)")
        analyst.execute(f"CREATE {'' if os.environ.get('CONTROL') else 'TEMP'} VIEW v AS SELECT n FROM t")
        replies = {sql: c.ask(sql) for sql in ["ALTER TABLE t DROP n CASCADE", "DROP TABLE t CASCADE"]}
        refused = {sql: reply for sql, (status, reply) in replies.items() if status != 200}
        demand(not refused, f"the admin gets {refused}")
