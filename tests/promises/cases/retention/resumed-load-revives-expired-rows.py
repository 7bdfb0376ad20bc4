"""P56, P33, P64: a load that is resumed adds none of its expired rows, though the retention has grown and a column was added.

CONTROL=1 adds no column.
"""
import subprocess

from _retention import CONTROL, ago, shorten
from lab import BINARY, Cluster, case, demand

ROWS = 65_536


@case
def _():
    with Cluster(1) as c:
        c.sql(f"CREATE TABLE t (ts TIMESTAMP, {', '.join(f'c{n} INT' for n in range(15))}) WITH (time_column = 'ts', expiry = 'row')")
        c.sql("CREATE MATERIALIZED VIEW v WITH (retention = 'forever') AS SELECT ts::date AS day, count(*) AS rows FROM t GROUP BY 1")
        file, old = c.folder / "rows.csv", "ts,c0\n" + f"{ago(days=40)},1\n" * ROWS
        load = [BINARY, "load", "t", file, "--url", c.nodes["n0"]["http"]]
        file.write_text(f"{old}{ago(days=1)},bad\n")
        subprocess.run(load, check=False)
        assert c.rows("SELECT count(*) FROM t") == [[ROWS]]
        shorten(c, "t", "30 days", 0)
        c.sql("ALTER TABLE t SET (retention = '10 years')")
        if not CONTROL:
            c.sql("ALTER TABLE t ADD COLUMN note TEXT")
        file.write_text(f"{old}{ago(days=1)},2\n")
        subprocess.run(load, check=False)
        [counted], *_ = c.rows("SELECT rows FROM v ORDER BY day")
        demand(counted == ROWS, f"the view counts the file's {ROWS} expired rows as {counted}")
