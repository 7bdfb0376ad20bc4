"""P54, D66: a restore keeps the snapshot that it holds, also if its first statement never reached the cluster.

A table is purged by mistake, and the scheduled backup runs before the restore is run again. CONTROL=1 lets the first statement through.
"""
import itertools

from _backups import CONTROL, must, relay, tool
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c, Cluster(1) as spare:
        folder, statements = c.folder / "nightly", itertools.count()
        c.sql("CREATE TABLE t AS SELECT 7 AS wh")
        must(c, "backup", "--to", folder)
        c.sql("DROP TABLE t PURGE")
        url = relay(spare, lambda path, _: path == "/v1/query" and next(statements) >= int(CONTROL))
        assert tool(spare, "restore", "--from", folder, url=url)[0] == 1
        assert "kept for a restore" in must(c, "backup", "--to", folder)

        code, _ = tool(spare, "restore", "--from", folder)
        must(c, "backup", "--to", folder)
        status, files = spare.ask("SELECT wh FROM t")[0], list(folder.rglob("*.parquet"))
        demand(status == 200, f"the second restore exits with {code}, the table gets a {status}, and the backup has {len(files)} of its files")
