"""P9, D6, D30: under a longer retention a new producer's late batch is taken, whatever its name. CONTROL=1 gives it another."""
from _retention import CONTROL, ago, shorten
from lab import Cluster, case, demand


@case
def _():
    with Cluster(3) as c:
        c.sql("CREATE TABLE t (ts TIMESTAMP) WITH (time_column = 'ts')")
        c.save("t", "p", 1, f"ts\n{ago(days=40)}\n")
        shorten(c, "t", "30 days", 0)
        c.sql("ALTER TABLE t SET (retention = '10 years')")
        producer = "server-export" if CONTROL else "sql-server-export"
        reply = c.call("PUT", f"/v1/tables/t/batches/{producer}/1", f"ts\n{ago(days=50)}\n", content_type="text/csv")
        demand(reply[0] == 200, f"the first batch of {producer} got {reply}")
