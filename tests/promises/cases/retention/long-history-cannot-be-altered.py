"""D10, D14: a column with a default can be added to twelve years of daily rows."""
# Nightly: it takes longer than a few seconds.
from concurrent.futures import ThreadPoolExecutor

from _retention import CONTROL, ago

from lab import Cluster, case, demand

DAYS = 4200


@case
def _():
    with Cluster(1) as c:
        retention = "forever" if CONTROL else "15 years"
        c.sql(f"CREATE TABLE totals (day DATE, wh INT) WITH (time_column = 'day', retention = '{retention}')")
        with ThreadPoolExecutor(16) as pool:
            list(pool.map(lambda day: c.save("totals", "nightly", day, f"day,wh\n{ago(days=DAYS - day).date()},1\n"), range(DAYS)))
        status, answer = c.ask("ALTER TABLE totals ADD factor INT DEFAULT 1")
        demand(status == 200, f"a table of {DAYS} rows gets {status} {answer}")
