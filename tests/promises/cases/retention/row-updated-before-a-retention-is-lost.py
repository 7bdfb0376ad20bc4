"""P1, P33, and sql.md under "Correcting rows": an updated row expires with its old batch, also if the retention is set later."""
from _retention import CONTROL, ago, await_rows

from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        retention = "10 years" if CONTROL else "forever"
        c.sql(f"CREATE TABLE readings (id INT, ts TIMESTAMP, wh INT) WITH (time_column = 'ts', retention = '{retention}')")
        c.save("readings", "feed", 1, f"id,ts,wh\n0,{ago(days=50)},1\n")
        c.save("readings", "feed", 2, f"id,ts,wh\n1,{ago(days=50)},1\n2,{ago(days=50)},1\n3,{ago(days=1)},1\n")
        c.sql("UPDATE readings SET wh = 2 WHERE id = 1")
        c.sql("ALTER TABLE readings SET (retention = '35 days')")
        await_rows(c, "SELECT count(*) FROM readings WHERE id = 0", [[0]])
        left = c.rows("SELECT id FROM readings ORDER BY 1")
        demand(left == [[1], [2], [3]], f"of the three rows of a batch that ends yesterday, the table has {left}")
