"""P21, D3: an unquoted schema in the `search_path` of a connection's options is folded to lower case, as in PostgreSQL.
JDBC's `currentSchema` and asyncpg's `server_settings` send the same setting. CONTROL=1 writes it in lower case."""
from _race import CONTROL
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        c.pg().execute("CREATE SCHEMA Staging; CREATE TABLE t AS SELECT 1 AS n; CREATE TABLE Staging.t AS SELECT 2 AS n")
        c.pg(options=f"-c search_path={'staging' if CONTROL else 'Staging'},public").execute("TRUNCATE t")
        left = [c.rows(f"SELECT n FROM {schema}.t") for schema in ("public", "staging")]
        demand(left == [[[1]], []], f"after TRUNCATE t, public.t has {left[0]} and staging.t has {left[1]}")
