"""D60: a migration commits, though another schema has gained a view of its own table of the same name."""
import psycopg

from _race import CONTROL
from lab import Broken, Cluster, case


@case
def _():
    with Cluster(1) as c:
        db, other = c.pg(), c.pg()
        name = "bills" if CONTROL else "readings"
        db.execute(f"CREATE SCHEMA prod; CREATE SCHEMA dev; CREATE TABLE prod.readings (n INT); CREATE TABLE dev.{name} (n INT)")
        db.execute("BEGIN; ALTER TABLE prod.readings RENAME n TO wh")
        other.execute(f"CREATE VIEW dev.v AS SELECT n FROM dev.{name}")
        try:
            db.execute("COMMIT")
        except psycopg.errors.SerializationFailure as error:
            raise Broken(error) from error
