"""P21: as in PostgreSQL, a READ ONLY transaction may write to a temporary table. CONTROL=1 is READ WRITE."""
import psycopg

from lab import Broken, Cluster, case, demand
from _known import CONTROL


@case
def _():
    with Cluster(1) as c, c.pg() as session:
        session.execute("CREATE TEMPORARY TABLE staging (n INT)")
        try:
            session.execute(f"BEGIN READ {'WRITE' if CONTROL else 'ONLY'}; INSERT INTO staging VALUES (1), (2); DELETE FROM staging WHERE n = 1")
            with session.cursor().copy("COPY staging FROM STDIN") as copy:
                copy.write("3\n")
            session.execute("COMMIT")
        except psycopg.Error as error:
            raise Broken(str(error)) from None
        rows = session.execute("SELECT n FROM staging ORDER BY n").fetchall()
        demand(rows == [(2,), (3,)], f"the rows are {rows}")
