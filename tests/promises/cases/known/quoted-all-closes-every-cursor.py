"""P21: in quotes, "all" is the name of one cursor. CONTROL=1 gives it another name."""
import psycopg

from lab import Broken, Cluster, case, demand
from _known import CONTROL


@case
def _():
    name = '"one"' if CONTROL else '"all"'
    with Cluster(1) as c, c.pg() as session:
        session.execute(f"BEGIN; DECLARE {name} CURSOR FOR SELECT 1; DECLARE other CURSOR FOR SELECT 2; CLOSE {name}")
        try:
            rows = session.execute("FETCH other").fetchall()
        except psycopg.Error as error:
            raise Broken(str(error)) from None
        demand(rows == [(2,)], f"the other cursor gave {rows}")
