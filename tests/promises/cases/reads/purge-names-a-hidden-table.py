"""P59, D71, D109: a token that may read only a barrier view learns no name of another table.

CONTROL=1 gives it a view without a barrier.
"""
import os

from lab import Cluster, case, demand


@case
def _():
    with Cluster(3, "--secure") as c:
        c.sql("CREATE TABLE debtors_to_cut_off (ts TIMESTAMP, owed INT) WITH (time_column = 'ts')")
        c.sql("CREATE MATERIALIZED VIEW daily WITH (retention = '10 years') AS SELECT ts::date AS day, sum(owed) FROM debtors_to_cut_off GROUP BY 1")
        c.sql("CREATE VIEW own " + ("" if os.environ.get("CONTROL") else "WITH (security_barrier) ") + "AS SELECT 1 AS n")
        token = c.insist("POST", "/v1/tokens", {"name": "bay", "rights": ["read"], "tables": ["own"]})["token"]
        there, missing = (c.ask(f"DROP MATERIALIZED VIEW {name} PURGE", token=token) for name in ("daily", "other"))
        demand("debtors" not in str(there) and there[0] == missing[0], f"a hidden view gives {there}, and a missing one {missing[0]}")
