"""D47, P36: if a write's reply is lost, the shell says that its effect is unknown.

A proxy loses the reply to an INSERT, and answers with a 502 of its own. CONTROL=1 has it hang up instead.
"""
import subprocess

from _proxy import proxy
from lab import BINARY, Cluster, case, demand


@case
def _():
    with Cluster(3) as c:
        c.sql("CREATE TABLE t (n INT)")
        url = proxy(c, lambda body: b"INSERT" in body)
        done = subprocess.run([BINARY, "sql", "--url", url, "-c", "INSERT INTO t VALUES (1)"], capture_output=True, text=True)
        assert done.returncode == 1 and c.rows("SELECT count(*) FROM t") == [[1]]
        demand("unknown" in done.stderr or "may " in done.stderr, f"the row is saved, and the shell said only: {done.stderr.strip()}")
