"""P56, D46: a pipe that sets a key back is saved or refused, also if the pipe before it has been given `--as`, as `load` advises.

CONTROL=1 has the last pipe set a new price.
"""
from cases.feeds._feeds import CONTROL, tool
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (tariff INT PRIMARY KEY, price INT)")
        for day, price in enumerate([10, 20, 10, 30 if CONTROL else 20]):
            rows = f"tariff,price\n1,{price}\n".encode()
            code, said = tool(c, "load", "t", "-", input=rows)
            if day == 2 or code:
                code, said = tool(c, "load", "t", "-", f"--as=day-{day}", input=rows)
            assert code == 0, said
            found = c.rows("SELECT price FROM t")
            demand(found == [[price]], f"pipe {day} has the price {price}, and the table {found}; load exits with 0: {said}")
