"""P9: a table whose retention has grown is restored. A new file's young row is loaded, though a late one lies beside it.
CONTROL=1 restores nothing."""
import subprocess

from _retention import CONTROL, ago, shorten
from lab import BINARY, Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        def tool(*words, check=True):
            return subprocess.run([BINARY, *words, "--url", c.nodes["n0"]["http"]], check=check, capture_output=True, text=True).stderr

        c.sql("CREATE TABLE t (n INT, ts TIMESTAMP) WITH (time_column = 'ts', expiry = 'row')")
        c.save("t", "p", 1, f"n,ts\n0,{ago(days=35)}\n")
        shorten(c, "t", "30 days", 0)
        c.sql("ALTER TABLE t SET (retention = '10 years')")
        if not CONTROL:
            tool("backup", "--to", c.folder / "nightly")
            c.sql("DROP TABLE t")
            tool("restore", "--from", c.folder / "nightly")
        (file := c.folder / "rows.csv").write_text(f"n,ts\n1,{ago(days=40)}\n2,{ago(days=1)}\n")
        said = [tool("load", "t", file, check=False) for _ in range(2)]
        demand([2] in c.rows("SELECT n FROM t"), f"yesterday's row is not loaded: {said[1].partition('error: ')[2]!r}")
