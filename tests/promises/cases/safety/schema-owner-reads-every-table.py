"""P59, D71: a token that is made with `--schemas` reads other schemas only if it names them. CONTROL=1 names one table too."""
from _safety import CONTROL
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1, "--secure") as c:
        for sql in "CREATE SCHEMA portal", "CREATE TABLE portal.visits (x INT)", "CREATE TABLE customers (name TEXT)":
            c.sql(sql)
        grants = {"name": "portal", "rights": ["read"], "schemas": ["portal"]} | ({"tables": ["tariffs"]} if CONTROL else {})
        token = c.insist("POST", "/v1/tokens", grants)["token"]
        assert c.rows("SELECT count(*) FROM portal.visits", token=token) == [[0]]
        demand(c.ask("SELECT * FROM customers", token=token)[0] != 200, "a token for the schema portal has read public.customers")
