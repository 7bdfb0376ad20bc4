"""P54: after a restore beside a renamed table, no two indexes of a schema have one name. CONTROL=1 drops that table."""
from _commands import CONTROL, tool
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (id INT PRIMARY KEY)")
        assert tool(c, "backup", "--to", c.folder / "backup")[0] == 0
        c.sql("DROP TABLE t" if CONTROL else "ALTER TABLE t RENAME TO u")
        assert tool(c, "restore", "--from", c.folder / "backup")[0] == 0
        names = [name for [name] in c.rows("SELECT indexname FROM pg_indexes")]
        demand(len(names) == len(set(names)), f"the indexes are called {names}")
