"""D66: a restore whose last reply is lost, and which says to run it again, then finishes. CONTROL=1 loses the reply before."""
from _backups import CONTROL, must, relay, tool
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c, Cluster(1) as empty:
        c.sql("CREATE TABLE t (n INT)")
        c.sql("INSERT INTO t VALUES (1)")
        must(c, "backup", "--to", c.folder / "backup")
        lossy = relay(empty, after=lambda _, body: (b"RENAME TO" if CONTROL else b"DROP VIEW") in body)
        code, said = tool(empty, "restore", "--from", c.folder / "backup", url=lossy)
        if code:
            assert "Run this again" in said, said
            code, said = tool(empty, "restore", "--from", c.folder / "backup")
        demand(code == 0, f"t has {empty.rows('SELECT * FROM t')}, and the second run exits with {code}: {said}")
