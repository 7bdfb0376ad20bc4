"""P54, D68: a backup of an upgraded cluster restores, with a materialized view that 0.6 made and that still answers.

The view converts a column with two zones, which only new views may not. The plain view comes after it in a restore.
EARLIER names the binary of f9352a16. CONTROL=1 converts with one zone.
"""
from _releases import CONTROL, EARLIER, upgrade, use
from cases.backups._backups import must, tool
from lab import Cluster, case, demand

LOCAL = "ts AT TIME ZONE 'Europe/Zurich'" + ("" if CONTROL else " AT TIME ZONE 'UTC'")


def answers(c):
    return [c.ask(f"SELECT * FROM {view}")[1].get("rows") for view in ("days", "total")]


@case
def _():
    use(EARLIER)
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (ts TIMESTAMP, kwh INT)")
        c.sql(f"CREATE MATERIALIZED VIEW days AS SELECT date_trunc('day', {LOCAL}) AS day, sum(kwh) AS kwh FROM t GROUP BY 1")
        c.sql("CREATE VIEW total AS SELECT sum(kwh) FROM t")
        c.save("t", "p", 0, "ts,kwh\n2026-01-01 23:30:00Z,7\n")
        upgrade(c)
        before = answers(c)
        assert all(before)
        must(c, "backup", "--to", c.folder / "nightly")
        with Cluster(1) as other:
            code, said = [tool(other, "restore", "--from", c.folder / "nightly") for _ in range(2)][-1]
            after = answers(other)
            demand(after == before, f"after two restores the views give {after}, not {before}. The last exits with {code}: {said[-420:]}")
