"""P21: as in PostgreSQL, a row that an upsert proposes must keep every CHECK."""
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (k INT PRIMARY KEY, wh INT CHECK (wh >= 0))")
        c.sql("INSERT INTO t VALUES (1, 5)")
        status, _ = c.ask("INSERT INTO t VALUES (1, -1) ON CONFLICT (k) DO UPDATE SET wh = t.wh + excluded.wh")
        demand(status == 400, f"a reading of -1 gets {status}, and the table has {c.rows('SELECT wh FROM t')}")
