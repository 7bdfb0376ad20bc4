"""P40: a column that a materialized view reads can be renamed, however often that has been done before.

CONTROL=1 renames it there and back only once.
"""
import os

from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (district TEXT, kwh INT)")
        c.sql("CREATE MATERIALIZED VIEW v AS SELECT district, sum(kwh) FROM t GROUP BY 1")
        for done, change in enumerate(["kwh TO other", "other TO kwh"] * (1 if os.environ.get("CONTROL") else 30)):
            status, body = c.call("POST", "/v1/query", '{"sql": "ALTER TABLE t RENAME %s"}' % change)
            demand(status == 200, f"after {done} renames, the next gets {status} {body}")
