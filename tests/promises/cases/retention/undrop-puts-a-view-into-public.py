"""P41: UNDROP puts no view of a dropped schema into public, where it would keep that schema from being made again."""
from _retention import CONTROL

from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        for sql in ("CREATE TABLE t (a INT)", "CREATE SCHEMA s", "CREATE VIEW s.v AS SELECT * FROM t"):
            c.sql(sql)
        if CONTROL:
            c.sql("DROP VIEW s.v")
        for sql in ("DROP TABLE t CASCADE", "DROP SCHEMA s", "UNDROP TABLE t"):
            c.sql(sql)
        status, answer = c.ask("CREATE SCHEMA s")
        demand(status == 200, f"the schema cannot be made again: {answer}")
