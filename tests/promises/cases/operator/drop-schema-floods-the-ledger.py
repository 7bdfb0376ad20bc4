"""P51, P36, P21: the owner of a schema that has a view which is hidden from it gets an answer to `DROP SCHEMA`.

An admin has put a materialized view of another schema's table there. CONTROL=1 lets the token read that table too.
"""
import os
import time

from lab import Cluster, case, demand


@case
def _():
    with Cluster(3, "--secure") as c:
        c.sql("CREATE TABLE readings (meter INT)")
        c.sql("CREATE TABLE tariffs (price INT)")
        c.sql("CREATE SCHEMA marts")
        c.sql("CREATE MATERIALIZED VIEW marts.counts AS SELECT meter, count(*) FROM readings GROUP BY 1")
        tables = ["tariffs", "readings"] if os.environ.get("CONTROL") else ["tariffs"]
        token = c.insist("POST", "/v1/tokens", {"name": "dbt", "rights": ["read"], "tables": tables, "schemas": ["marts"]})["token"]
        before, began = c.sql("SELECT count(*) FROM tariffs")["snapshot"], time.monotonic()
        status, reply = c.ask("DROP SCHEMA marts", token=token, timeout_ms=5000)
        seconds, snapshots = time.monotonic() - began, c.sql("SELECT count(*) FROM tariffs")["snapshot"] - before
        demand(400 <= status < 500 and snapshots < 20, f"after {seconds:.1f} s and {snapshots} snapshots of an idle cluster it gets {status} {reply}")
