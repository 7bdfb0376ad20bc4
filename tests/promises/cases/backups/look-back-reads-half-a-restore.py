"""P20, P54: no `as_of` answers from a table that a restore had yet to fill. CONTROL=1 asks only for the newest snapshot."""
from _backups import CONTROL, must
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c, Cluster(1) as restored:
        c.sql("CREATE TABLE t AS SELECT 7 AS n")
        must(c, "backup", "--to", c.folder / "nightly")
        must(restored, "restore", "--from", c.folder / "nightly")
        newest = restored.sql("SELECT n FROM t")["snapshot"]
        for snapshot in range(newest if CONTROL else 1, newest + 1):
            status, answer = restored.ask("SELECT n FROM t", as_of=snapshot)
            demand(status != 200 or answer["rows"] == [[7]], f"as of snapshot {snapshot}, the table has {answer.get('rows')}")
