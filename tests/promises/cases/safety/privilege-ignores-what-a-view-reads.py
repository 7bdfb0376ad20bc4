"""D63: `has_table_privilege` is true for a view only if the token can read it."""
from _safety import CONTROL
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1, "--secure") as c:
        c.sql("CREATE TABLE t (x INT)")
        c.sql("CREATE VIEW v AS SELECT x FROM t")
        token = c.insist("POST", "/v1/tokens", {"name": "reader", "rights": ["read"], "tables": ["v", "t"] if CONTROL else ["v"]})["token"]
        for name in ["v"] if CONTROL else ["v", "system.tables"]:
            [[said]] = c.rows(f"SELECT has_table_privilege('{name}', 'select')", token=token)
            status, _ = c.ask(f"SELECT * FROM {name}", token=token)
            demand(said == (status == 200), f"the privilege on {name} is {said}, and reading it gets {status}")
