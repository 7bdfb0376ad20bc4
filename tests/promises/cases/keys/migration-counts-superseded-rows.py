"""P37: a migration adds a column with a default to a keyed table of 100 rows, and makes it NOT NULL. The table has 20 MB of
superseded rows. CONTROL=1 has none."""
import os

import psycopg
from lab import Broken, Cluster, case


@case
def _():
    with Cluster(1) as c, c.pg() as pg:
        c.sql("CREATE TABLE states (meter INT PRIMARY KEY, report TEXT)")
        for seq in range(1 if os.environ.get("CONTROL") else 100):
            c.save("states", "p", seq, "meter,report\n" + "".join(f"{meter},{seq:02000}\n" for meter in range(100)))
        try:
            with pg.transaction():
                pg.execute("ALTER TABLE states ADD tariff INT DEFAULT 1")
                pg.execute("ALTER TABLE states ALTER tariff SET NOT NULL")
        except psycopg.Error as error:
            raise Broken(f"the migration fails: {error}") from None
