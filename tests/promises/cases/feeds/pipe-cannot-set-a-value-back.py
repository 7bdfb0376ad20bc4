"""P56, D46: a pipe that sets a key back to an earlier value is saved or refused, and not called present. CONTROL=1 sets a new value."""
from _feeds import CONTROL, tool
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (tariff INT PRIMARY KEY, price INT)")
        for price in 10, 20, 30 if CONTROL else 10:
            code, said = tool(c, "load", "t", "-", input=f"tariff,price\n1,{price}\n".encode())
        rows = c.rows("SELECT price FROM t")
        demand(code != 0 or rows == [[price]], f"the last pipe has the price {price}, and the table {rows}; load exits with 0: {said}")
