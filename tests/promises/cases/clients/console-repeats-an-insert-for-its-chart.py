"""P35: an INSERT in the console adds its rows once, also if it returns an estimate that the console draws."""
# Nightly: it needs a browser.
from _console import CONTROL, Console
from lab import Cluster, case, demand, until


@case
def _():
    with Cluster(1) as c, Console(c) as page:
        c.sql("CREATE TABLE readings AS SELECT n AS kwh FROM generate_series(1, 9) n")
        c.sql("CREATE TABLE t (meter INT)")
        page.run(f"INSERT INTO t VALUES (1), (2) RETURNING meter, (SELECT {'median' if CONTROL else 'approx_median'}(kwh) FROM readings)")
        until(lambda: len(c.rows("SELECT meter FROM t")) == 6, 3)
        rows = c.rows("SELECT meter FROM t ORDER BY 1")
        demand(rows == [[1], [2]], f"one INSERT of two rows has left {rows}")
