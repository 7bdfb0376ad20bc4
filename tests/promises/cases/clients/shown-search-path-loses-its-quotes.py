"""P21, D3: a client that saves `SHOW search_path` and sets it again is back in its schema, as in PostgreSQL, which quotes it.
CONTROL=1 has a schema in lower case."""
from _race import CONTROL
from lab import Cluster, case, demand

SCHEMA = "staging" if CONTROL else '"Staging"'


@case
def _():
    with Cluster(1) as c, c.pg() as pg:
        pg.execute(f"CREATE SCHEMA {SCHEMA}; CREATE TABLE t AS SELECT 1 AS n; CREATE TABLE {SCHEMA}.t AS SELECT 2 AS n")
        pg.execute(f"SET search_path TO {SCHEMA}, public")
        [saved] = pg.execute("SHOW search_path").fetchone()
        pg.execute(f"SET search_path TO {saved}")
        pg.execute("TRUNCATE t")
        left = [c.rows(f"SELECT n FROM {schema}.t") for schema in ("public", SCHEMA)]
        demand(left == [[[1]], []], f"the path was shown as {saved!r}; after TRUNCATE t, public.t has {left[0]} and {SCHEMA}.t has {left[1]}")
