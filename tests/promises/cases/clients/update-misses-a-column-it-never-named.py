"""D10, D60: beside a rival's `ALTER TABLE`, a sound `UPDATE` works or gets 40001, which a client retries."""
# Nightly: it takes longer than a few seconds.
import psycopg

from _race import races
from lab import Cluster, case, demand


@case
def _():
    with Cluster(3) as c:
        try:
            list(races(c, "CREATE TABLE bills AS SELECT 0 AS owed, '' AS note", "ALTER TABLE bills RENAME note TO remark", "UPDATE bills SET owed = owed + 1"))
        except psycopg.errors.UndefinedColumn as error:
            demand(False, f"an UPDATE that names only `owed` fails with {error.sqlstate}: {error}")
