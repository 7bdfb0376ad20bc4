"""D71, P36: a name that a hidden view has taken is refused at once. It is not sent to the ledger until the timeout, and then called in doubt."""
# Nightly: a busy machine can miss one of its deadlines.
import os

from lab import Cluster, case, demand


@case
def _():
    with Cluster(1, "--secure") as c:
        tables = ["readings" if os.environ.get("CONTROL") else "tariffs"]
        token = c.insist("POST", "/v1/tokens", {"name": "dbt", "rights": ["read"], "tables": tables, "schemas": ["marts"]})["token"]
        c.sql("CREATE SCHEMA marts")
        c.sql("CREATE TABLE readings (meter INT, wh INT)")
        before = c.sql("CREATE MATERIALIZED VIEW marts.totals AS SELECT meter, sum(wh) FROM readings GROUP BY 1")["snapshot"]
        status, answer = c.ask("CREATE TABLE marts.totals (n INT)", token=token, timeout_ms=5000)
        entries = c.sql("CREATE SCHEMA later")["snapshot"] - before
        demand(400 <= status < 500 and entries < 50, f"one CREATE TABLE made {entries} entries in the ledger, and ended with {status} {answer}")
