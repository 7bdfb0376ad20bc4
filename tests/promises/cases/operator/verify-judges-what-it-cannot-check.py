"""P57: `verify` does not call an answer wrong that it cannot recompute."""
from _commands import tool
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t AS SELECT 1 AS n")
        code, said = tool(c, "verify", "SELECT n FROM t ORDER BY n IN (SELECT n FROM t)")
        demand(code in (0, 3), f"verify exits with {code}: {said}")
