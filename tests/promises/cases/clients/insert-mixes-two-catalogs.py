"""P21, P34, P40: an `INSERT` finds its columns and those of its query under one catalog."""
# Nightly: it takes longer than a few seconds.
from _race import races
from lab import Cluster, case, demand


@case
def _():
    with Cluster(3) as c:
        setup = "CREATE TABLE live AS SELECT 1500 AS bought, 20 AS sold; CREATE TABLE archive (LIKE live)"
        swap = "ALTER TABLE {0} RENAME bought TO x; ALTER TABLE {0} RENAME sold TO bought; ALTER TABLE {0} RENAME x TO sold;"
        copy = "INSERT INTO archive (bought, sold) SELECT bought, sold FROM live"
        for db in races(c, setup, swap.format("live") + swap.format("archive"), copy):
            live, archive = (db.execute(f"SELECT bought, sold FROM {table}").fetchall() for table in ("live", "archive"))
            demand(live == archive, f"one transaction renamed the columns of both tables, and the copy of {live} is {archive}")
