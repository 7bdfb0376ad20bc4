"""P33: a token that may only read a table cannot make a view that outlives its rows, and for which their expiry would wait."""
from lab import Cluster, case, demand

VIEW = "CREATE MATERIALIZED VIEW models.kept WITH (retention = '1 year') AS SELECT ts::date, count(*) FROM {} GROUP BY 1"


@case
def _():
    with Cluster(1, "--secure") as c:
        c.sql("CREATE SCHEMA models")
        token = c.insist("POST", "/v1/tokens", {"name": "analyst", "rights": ["read"], "tables": ["*"], "schemas": ["models"]})["token"]
        for table, due in ("t", 403), ("models.t", 200):
            c.sql(f"CREATE TABLE {table} (ts TIMESTAMP) WITH (time_column = 'ts', retention = '2 days')")
            answer = c.ask(VIEW.format(table), token=token)
            demand(answer[0] == due, f"over {table}: {answer}")
