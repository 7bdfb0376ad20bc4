"""P28, P54: a table whose only batch was given up is restored, and emptied by each kind of removal. The replay of that
batch brings no row back. CONTROL=1 gives the table another batch first."""
import shutil

from _backups import CONTROL, must, tool
from lab import Cluster, case, demand, until

BATCH = "meter,wh\n7,1\n"
REMOVALS = ["TRUNCATE {}", "DELETE FROM {}", "DELETE FROM {} WHERE meter = 7"]
TABLES = {f"t{nth}_{len(key)}": (key, removal) for nth, removal in enumerate(REMOVALS) for key in ["", "PRIMARY KEY"]}


@case
def _():
    with Cluster(1) as first, Cluster(1) as c:
        for table, (key, _) in TABLES.items():
            first.sql(f"CREATE TABLE {table} (meter INT {key}, wh INT)")
            first.save(table, "p", 1, BATCH)
        first.kill("n0")
        shutil.rmtree(first.data("n0") / "shards")
        first.start("n0")
        for table in TABLES:
            assert until(lambda table=table: tool(first, "cluster give-up", "--table", table, "--confirm", 1)[0] == 0, 60)
        must(first, "backup", "--to", first.folder / "nightly")
        must(c, "restore", "--from", first.folder / "nightly")
        revived = []
        for table, (key, removal) in TABLES.items():
            if CONTROL:
                c.save(table, "p", 2, BATCH)
            c.sql(removal.format(table))
            c.call("PUT", f"/v1/tables/{table}/batches/p/1", BATCH, content_type="text/csv")
            if c.rows(f"SELECT * FROM {table}"):
                revived.append((key, removal))
        demand(not revived, f"the replay brings its row back after {revived}")
