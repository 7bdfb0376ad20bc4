"""P34, P35, D15: `CASCADE` drops only what reads the table. A view that a rival has pointed at another table is there in either order."""
# Nightly: it takes longer than a few seconds.
import psycopg

from _race import races
from lab import Cluster, case, demand


@case
def _():
    with Cluster(3) as c:
        setup = "CREATE TABLE former (n INT); CREATE VIEW bills AS SELECT n FROM former"
        migration = "CREATE TABLE present (n INT); CREATE OR REPLACE VIEW bills AS SELECT n FROM present"

        def exists(db, name):
            try:
                return bool(db.execute(f"SELECT n FROM {name}"))
            except psycopg.errors.UndefinedTable:
                return False

        for db in races(c, setup, migration, "DROP TABLE former CASCADE", tries=200):
            demand(exists(db, "bills") or not exists(db, "present"), "a confirmed view of `present` is gone for good after DROP TABLE former CASCADE")
