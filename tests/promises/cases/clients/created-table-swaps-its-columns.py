"""P21, P34: `CREATE TABLE AS SELECT *` puts each value under its own name, also if a rival swaps in a rebuilt source, as dbt does."""
# Nightly: it takes longer than a few seconds.
from _race import races
from lab import Cluster, case, demand


@case
def _():
    with Cluster(3) as c:
        setup = "CREATE TABLE live AS SELECT 1500 AS bought, 20 AS sold; CREATE TABLE rebuilt AS SELECT sold, bought FROM live"
        swap = "ALTER TABLE live RENAME TO former; ALTER TABLE rebuilt RENAME TO live"
        for db in races(c, setup, swap, "CREATE TABLE billed AS SELECT * FROM live"):
            rows = db.execute("SELECT bought, sold FROM billed").fetchall()
            demand(rows == [(1500, 20)], f"bought and sold were always (1500, 20), and their copy has {rows}")
