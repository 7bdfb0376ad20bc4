"""P54, P56, D45: after a restore, `load` adds the new row of a grown file whose earlier rows expired under two different retentions.

CONTROL=1 leaves out the restore.
"""
import datetime
import os
import subprocess

from lab import BINARY, Cluster, case, demand, until


@case
def _():
    with Cluster(1) as c:
        def tool(*words):
            return subprocess.run([BINARY, *words, "--url", f"http://{c.nodes['n0']['http']}"], capture_output=True, text=True, timeout=60)

        def load(*ages):
            path = c.folder / "t.csv"
            path.write_text("age,ts\n" + "".join(f"{it},{datetime.date.today() - datetime.timedelta(it)}\n" for it in ages))
            return tool("load", "t", path)

        def keep(days, ages):
            c.sql(f"ALTER TABLE t SET (retention = '{days} days')")
            assert until(lambda: c.rows("SELECT age FROM t ORDER BY 1") == [[it] for it in ages], 60), days

        c.sql("CREATE TABLE t (age INT, ts TIMESTAMP) WITH (time_column = 'ts')")
        assert load(50).returncode == 0
        keep(30, [])
        keep(365, [])
        assert load(50, 120).returncode == 0
        keep(100, [])
        keep(365, [])
        if not os.environ.get("CONTROL"):
            assert tool("backup", "--to", c.folder / "backup").returncode == 0
            c.sql("DROP TABLE t PURGE")
            assert tool("restore", "--from", c.folder / "backup").returncode == 0
        done = load(50, 120, 1)
        rows = c.rows("SELECT age FROM t")
        demand(rows == [[1]] and done.returncode == 0, f"the table has {rows}, and load exits with {done.returncode}: {' '.join(done.stderr.split())[-330:]}")
