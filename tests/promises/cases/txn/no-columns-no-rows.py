"""P19, P21: over the PostgreSQL port, a query without columns gives its rows or an error. CONTROL=1 selects a column."""
from lab import Cluster, case, demand
from _pg import CONTROL

import psycopg


@case
def _():
    with Cluster(1) as c, c.pg() as db:
        db.execute("CREATE TABLE t (x INT); INSERT INTO t VALUES (1), (2), (3)")
        query = f"SELECT {'x' * CONTROL} FROM t WHERE x > "
        for statement in ([query + "1"], [query + "%s", [1]]):
            try:
                result = db.execute(*statement)
            except psycopg.errors.FeatureNotSupported:
                continue
            demand(result.rowcount == 2, f"two rows match, and the client gets {result.pgresult.ntuples} and is told {result.statusmessage!r}")
