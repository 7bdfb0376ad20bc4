"""P30, P33, P64: the replacement of a restored batch that has lost rows to expiry does not count those again, though the retention has grown.

CONTROL=1 keeps the short retention.
"""
import subprocess

from _retention import CONTROL, ago, shorten
from lab import BINARY, Cluster, case, demand


@case
def _():
    with Cluster(3) as c:
        c.sql("CREATE TABLE t (n INT, ts TIMESTAMP) WITH (time_column = 'ts', expiry = 'row')")
        c.sql("CREATE MATERIALIZED VIEW v WITH (retention = 'forever') AS SELECT ts::date AS day, count(*) AS rows FROM t GROUP BY 1")
        old, new = ago(days=40), ago(days=1)
        c.save("t", "p", 1, f"n,ts\n1,{old}\n10,{new}\n")
        shorten(c, "t", "30 days", 1)
        url = ["--url", c.nodes["n0"]["http"]]
        subprocess.run([BINARY, "backup", "--to", c.folder / "backup", *url], check=True)
        c.sql("DROP TABLE t PURGE")
        subprocess.run([BINARY, "restore", "--from", c.folder / "backup", *url], check=True)
        if not CONTROL:
            c.sql("ALTER TABLE t SET (retention = '10 years')")
        status, _ = c.call("PUT", "/v1/tables/t/batches/p/2?replaces=p/1", f"n,ts\n1,{old}\n20,{new}\n", content_type="text/csv")
        days = c.rows("SELECT rows FROM v ORDER BY day")
        demand(days == [[1], [1]], f"the replacement got {status}, and the view counts {days} rows for the two days")
