"""P2, P56: load finds a table whose name has capitals, in a schema as it does in public.

A shell makes raw.Readings of raw."Readings". CONTROL=1 has the table in public.
"""
from _feeds import CONTROL, count, tool, write
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE SCHEMA raw")
        table = '"Readings"' if CONTROL else 'raw."Readings"'
        c.sql(f"CREATE TABLE {table} (meter INT, kwh DECIMAL(9,3))")
        code, said = tool(c, "load", table.replace('"', ""), write(c, "a.csv", "meter,kwh", "1,0.5"), "--create")
        demand(code or count(c, table) == 1, f"{table} stays empty, and load exits with 0: {said[:60]} {said[-60:]}")
