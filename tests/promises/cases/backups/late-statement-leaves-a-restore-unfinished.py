"""P53, D66: after a restore that has exited with 0, a backup to the same place succeeds.

A proxy hangs up on one of the restore's statements, and delivers it once the restore has ended. CONTROL=1 drops it."""
from _backups import CONTROL, must, relay, tool
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        folder, late = c.folder / "backup", []
        c.sql("CREATE TABLE t AS SELECT 7 AS wh")
        must(c, "backup", "--to", folder)
        c.sql("DROP TABLE t PURGE")

        def holds_back(_, body):
            if is_held := b"OR REPLACE" in body and not late:
                late.append(body)
            return is_held

        must(c, "restore", "--from", folder, url=relay(c, holds_back))
        if not CONTROL:
            c.call("POST", "/v1/query", late[0])
        code, said = tool(c, "backup", "--to", folder)
        demand(code == 0, said)
