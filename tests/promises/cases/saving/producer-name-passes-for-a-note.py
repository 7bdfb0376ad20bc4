"""P29, D30: any producer's name works, and a retraction takes only its own batch's rows.

With CONTROL=1 the name does not begin with `sql-`.
"""
import os

from lab import Cluster, case, demand

NAME = "export~north" if os.environ.get("CONTROL") == "1" else "sql-export~north"


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (meter INT, kwh INT)")
        c.save("t", "north", 1, "meter,kwh\n1,10\n")
        c.save("t", NAME, 1, "meter,kwh\n2,20\n")
        c.sql("UPDATE t SET kwh = 21 WHERE meter = 2")
        c.insist("DELETE", "/v1/tables/t/batches/north/1")
        rows = c.rows("SELECT * FROM t")
        demand(rows == [[2, 21]], f"the retraction of north/1 has left {rows} of {NAME}/1")
