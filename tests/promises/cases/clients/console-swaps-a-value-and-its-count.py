"""sql.md: `approx_top_k` gives pairs of (value, count), and the console shows them in that order, as psql does.
CONTROL=1 has the gateway make the text."""
# Nightly: it needs a browser.
from _console import CONTROL, Console
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c, Console(c) as page:
        c.sql("CREATE TABLE t AS SELECT 71 AS feeder FROM generate_series(1, 30)")
        shown = page.run(f"SELECT approx_top_k(feeder, 1){'::text' if CONTROL else ''} FROM t")
        demand("(71,30)" in shown.replace(" ", ""), f"feeder 71 with 30 rows is shown as {shown[-40:]!r}")
