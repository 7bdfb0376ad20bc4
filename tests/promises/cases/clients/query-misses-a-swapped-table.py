"""P34: a transaction purges a table and gives its name to another, in one snapshot. So a query always finds one of the two."""
# Nightly: it takes longer than a few seconds.
import psycopg

from _race import races
from lab import Cluster, case, demand


@case
def _():
    with Cluster(3) as c:
        setup = "CREATE TABLE prices AS SELECT 1 AS n; CREATE TABLE rebuilt AS SELECT 2 AS n"
        query = "SELECT count(*) FROM prices WHERE n <= (SELECT max(n) FROM prices)"
        try:
            list(races(c, setup, "DROP TABLE prices PURGE; ALTER TABLE rebuilt RENAME TO prices", query))
        except psycopg.errors.UndefinedTable as error:
            demand(False, f"every snapshot has `prices`, and a query of it fails with {error.sqlstate}: {error}")
