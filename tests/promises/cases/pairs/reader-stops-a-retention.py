"""P33, P59: a token that may only read a table cannot keep its rows from expiring, by a view in its own schema whose query fails on one of them."""
from _pairs import with_history

from lab import Cluster, case, demand, until


@case
def _():
    with Cluster(3, "--secure") as c:
        with_history(c)
        c.sql("CREATE SCHEMA models")
        token = c.insist("POST", "/v1/tokens", {"name": "analyst", "rights": ["read"], "tables": ["*"], "schemas": ["models"]})["token"]
        c.ask("CREATE MATERIALIZED VIEW models.ratio WITH (retention = '1 year') AS SELECT meter, sum(1000 / (wh - 10)) FROM t GROUP BY 1", token=token)
        c.sql("ALTER TABLE t SET (retention = '50 hours')")
        demand(until(lambda: c.rows("SELECT sum(wh) FROM t") == [[100]], 60), f"the table no longer expires, and `healthy` is {c.state()['healthy']}")
