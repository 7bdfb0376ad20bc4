"""P34, P37, D60: a transaction sees the table that it has brought back, and gets 40001 only for a rival's change."""
import os

import psycopg

from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        db = c.pg()
        db.execute(f"CREATE TABLE meters (id INT {'' if os.environ.get('CONTROL') else 'PRIMARY KEY'}); INSERT INTO meters VALUES (1)")
        db.execute("DROP TABLE meters")
        try:
            db.execute("BEGIN; UNDROP TABLE meters; INSERT INTO meters VALUES (2); COMMIT")
        except psycopg.errors.SerializationFailure as error:
            demand(False, f"the only client gets 40001: {error}")
        assert c.rows("SELECT id FROM meters ORDER BY 1") == [[1], [2]]
