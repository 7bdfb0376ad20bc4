"""D22: rows that an estimate has picked or ordered carry a caveat, also in the console."""
# Nightly: it needs a browser.
from _console import CONTROL, Console
from lab import Cluster, case, demand

MEASURE = "count(DISTINCT meter)" if CONTROL else "approx_count_distinct(meter)"
SQL = f"SELECT district, count(*) FROM t GROUP BY 1 HAVING {MEASURE} >= 50000"


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t AS SELECT n % 12 AS district, n AS meter FROM generate_series(1, 600000) AS g (n)")
        caveats = c.sql(SQL).get("caveats")
        with Console(c) as page:
            shown = page.run(SQL)
        demand(not caveats or "estimate" in shown, f"all 12 districts qualify, the answer has {caveats}, and the console shows only: {shown[:150]}")
