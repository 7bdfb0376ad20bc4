"""P54: a view that was only just cheap enough to plan is restored. CONTROL=1 stops at a cheap one."""
# Nightly: it takes longer than a few seconds.
from _backups import CONTROL, must, tool
from lab import Cluster, case, demand


def view(sums):
    return f"CREATE MATERIALIZED VIEW v{sums} AS SELECT " + ", ".join(f"sum(CASE WHEN n + {i} > 9 THEN n * {i} ELSE n - {i} END) AS s{i}" for i in range(sums)) + " FROM t"


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (n INT)")
        sums, refusals = 20, 0
        while refusals < 3 and not (CONTROL and sums > 20):
            refusals += c.ask(view(sums))[0] != 200
            sums += sums // 20
        must(c, "backup", "--to", c.folder / "nightly")
        for _ in range(4):
            with Cluster(1) as empty:
                code, said = tool(empty, "restore", "--from", c.folder / "nightly")
                demand(code == 0, f"the restore ends with {said[-140:]}")
