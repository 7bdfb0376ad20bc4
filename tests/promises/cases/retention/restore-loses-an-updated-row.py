"""P54, P1: a row that lives on with its batch is restored, also after it was updated."""
import subprocess

from _retention import CONTROL, ago

from lab import BINARY, Cluster, case, demand

ROWS = "SELECT id, wh FROM readings ORDER BY 1"


@case
def _():
    with Cluster(1) as c:
        def tool(*args):
            subprocess.run([BINARY, *args, c.folder / "backup", "--url", f"http://{c.nodes['n0']['http']}"], check=True, capture_output=True)

        c.sql("CREATE TABLE readings (id INT, ts TIMESTAMP, wh INT) WITH (time_column = 'ts', retention = '35 days')")
        c.save("readings", "monthly", 1, f"id,ts,wh\n1,{ago(days=40)},1\n2,{ago(days=10)},1\n")
        if not CONTROL:
            c.ask("UPDATE readings SET wh = 2 WHERE id = 1")
        before = c.rows(ROWS)
        tool("backup", "--to")
        c.sql("DROP TABLE readings PURGE")
        tool("restore", "--from")
        demand(c.rows(ROWS) == before, f"the table had {before}, and is restored with {c.rows(ROWS)}")
