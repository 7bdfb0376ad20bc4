"""A file that ends at a regular cut expires, and is loaded again once it has grown and its wide table has gained a column."""
import subprocess

from _retention import CONTROL, ago, shorten
from lab import BINARY, Cluster, demand

ROWS = 65_536


def load_again(expiry, retention):
    with Cluster(1) as c:
        c.sql(f"CREATE TABLE t (ts TIMESTAMP, {', '.join(f'c{n} INT' for n in range(15))}) WITH (time_column = 'ts', expiry = '{expiry}')")
        c.sql("CREATE MATERIALIZED VIEW v WITH (retention = 'forever') AS SELECT ts::date AS day, count(*) AS rows FROM t GROUP BY 1")
        file = c.folder / "rows.csv"
        file.write_text("ts,c0\n" + f"{ago(days=40)},1\n" * ROWS)
        load = [BINARY, "load", "t", file, "--url", c.nodes["n0"]["http"]]
        subprocess.run(load, check=True)
        shorten(c, "t", "30 days", 0)
        c.sql(f"ALTER TABLE t SET (retention = '{retention}')")
        if not CONTROL:
            c.sql("ALTER TABLE t ADD COLUMN note TEXT")
        file.write_text(file.read_text() + f"{ago(days=1)},1\n" * 5)
        subprocess.run(load, check=False)
        counts = c.rows("SELECT rows FROM v ORDER BY day")
        demand(counts == [[ROWS], [5]], f"of {ROWS} expired rows and 5 new ones, the view counts {counts}")
