"""P21: statement_timestamp() is the time of its statement, also in a default and in CREATE TABLE AS."""
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        db = c.pg(autocommit=False)
        db.execute("CREATE TABLE t (n INT, a TIMESTAMPTZ DEFAULT statement_timestamp())")
        db.execute("INSERT INTO t (n) VALUES (1)")
        db.execute("CREATE TABLE u AS SELECT a, statement_timestamp() AS b FROM t")
        demand(db.execute("SELECT now() < a AND a < b FROM u").fetchone() == (True,), "a later statement has the time of the first")
