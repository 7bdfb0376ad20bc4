"""P59: a schema's owner cannot keep the history of a table longer that it may only read."""
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1, "--secure") as c:
        c.sql("CREATE SCHEMA s")
        c.sql("CREATE TABLE t (ts TIMESTAMP) WITH (time_column = 'ts', retention = '1 day')")
        c.sql("CREATE MATERIALIZED VIEW s.v WITH (retention = '10 days') AS SELECT date_trunc('day', ts) AS day, count(*) FROM t GROUP BY 1")
        token = c.insist("POST", "/v1/tokens", {"name": "dbt", "rights": ["read"], "tables": ["*"], "schemas": ["s"]})["token"]
        status, _ = c.ask("ALTER MATERIALIZED VIEW s.v SET (retention = '1000 days')", token=token)
        demand(status == 403, f"it gets {status}")
