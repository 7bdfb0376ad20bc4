"""P1, P28: a retraction takes no row of an expired batch that had the same identity. CONTROL=1 uses another identity."""
from lab import Cluster, case, demand, until
from _retention import CONTROL, ago


@case
def _():
    with Cluster(1) as c:
        now, seq = ago(days=0), 1 + CONTROL
        c.sql("CREATE TABLE t (meter INT, ts TIMESTAMP, wh INT) WITH (time_column = 'ts')")
        c.save("t", "p", 1, f"meter,ts\n1,{ago(days=90)}\n")
        c.sql(f"UPDATE t SET ts = '{now}'")
        c.sql("ALTER TABLE t SET (retention = '30 days')")
        path = f"/v1/tables/t/batches/p/{seq}"
        assert until(lambda: c.call("PUT", path, f"meter,ts\n2,{now}\n", content_type="text/csv")[0] == 200, 60)
        c.sql("UPDATE t SET wh = 1")
        c.insist("DELETE", path)
        demand((left := c.rows("SELECT meter FROM t")) == [[1]], f"the batch of meter 2 is retracted, and {left} is left")
