"""D71, P59: a rename into a token's reach is refused, also that of a view."""
import os

from lab import Cluster, case, demand

KIND = "TABLE" if os.environ.get("CONTROL") else "VIEW"


@case
def _():
    with Cluster(1, "--secure") as c:
        token = c.insist("POST", "/v1/tokens", {"name": "portal", "rights": ["read"], "tables": ["prices"]})["token"]
        c.sql(f"CREATE {KIND} margins AS SELECT 4242 AS cents")
        assert c.ask("SELECT * FROM margins", token=token)[0] == 404
        c.ask(f"ALTER {KIND} margins RENAME TO prices")
        status, answer = c.ask("SELECT * FROM prices", token=token)
        demand(status != 200, f"after a rename, a token reads a view that it was not for: {answer.get('rows')}")
