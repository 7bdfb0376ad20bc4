"""P57, D23: `verify` does not call a right answer wrong, if a view with a retention keeps the meaning that 0.6 gave it.

EARLIER names the binary of f9352a16. CONTROL=1 writes the comparison out.
"""
# Nightly: it takes longer than a few seconds.
import subprocess

from _releases import CONTROL, EARLIER, THIS, upgrade, use
from lab import Cluster, case, demand

TEST = "(a, b) < (1, 5)" if CONTROL else "(a, b) < ANY (ARRAY[(1, 5)])"
QUERY = "SELECT * FROM days ORDER BY 1"


@case
def _():
    use(EARLIER)
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (ts TIMESTAMP, a INT, b INT) WITH (time_column = 'ts', retention = '100 years')")
        c.sql(f"""CREATE MATERIALIZED VIEW days WITH (retention = 'forever') AS
                  SELECT time_bucket('1 day', ts) AS day, count(*) AS n FROM t WHERE NOT {TEST} GROUP BY 1""")
        c.save("t", "p", 0, "ts,a,b\n2026-06-01 10:00:00,1,7\n2026-06-01 10:00:00,1,\n")
        before = c.rows(QUERY)
        upgrade(c)
        assert c.rows(QUERY) == before
        done = subprocess.run([THIS, "verify", QUERY, "--url", c.nodes["n0"]["http"]], capture_output=True, text=True)
        demand(done.returncode in (0, 3), f"verify exits with {done.returncode}: {' '.join((done.stdout + done.stderr).split())}")
