"""P52, P54: the `restore` of 0.6 either refuses a backup that needs version 13, or gives the same answers from it.

EARLIER names the binary of f9352a16. CONTROL=1 restores with the command of this release.
"""
from _releases import CONTROL, EARLIER, use
from cases.backups._backups import must, tool
from lab import Cluster, case, demand

QUERIES = ["SELECT count(*) FROM t WHERE r = 0.1::real", "SELECT (l AT TIME ZONE 'Europe/Zurich')::text FROM w"]


@case
def _():
    with Cluster(1) as c, Cluster(1) as other:
        c.sql("CREATE TABLE t (ts TIMESTAMPTZ, r REAL)")
        c.sql("INSERT INTO t VALUES ('2026-01-01 23:30Z', 0.1)")
        c.sql("CREATE TABLE w AS SELECT ts AT TIME ZONE 'Europe/Zurich' AS l FROM t")
        must(c, "backup", "--to", c.folder / "nightly")
        CONTROL or use(EARLIER)
        if tool(other, "restore", "--from", c.folder / "nightly")[0] == 0:
            before, after = ([it.rows(sql) for sql in QUERIES] for it in (c, other))
            demand(after == before, f"the restore exits with 0, and the answers are {after}, not {before}")
        else:
            assert not CONTROL
