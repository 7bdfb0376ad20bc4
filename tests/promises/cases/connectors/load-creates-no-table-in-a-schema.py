"""D42: `load --create` loads a file into a table of a schema. CONTROL=1 names no schema."""
from _connectors import CONTROL, count, tool, write
from lab import Cluster, case, demand

TABLE = "t" if CONTROL else "staging.t"


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE SCHEMA staging")
        runs = [tool(c, "load", TABLE, write(c, "meters.csv", "meter,zip", "1,10115"), "--create") for _ in range(2)]
        demand([code for code, _ in runs] == [0, 0] and count(c, TABLE) == 1, f"two runs give {runs}")
        tool(c, "load", TABLE, write(c, "meters.csv", "meter,zip", "1,10115", "2,01067"), "--create")
        demand(count(c, TABLE) == 1, "01067 is saved as a number")
