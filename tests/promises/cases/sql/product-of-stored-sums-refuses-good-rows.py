"""P6, D1, P21: a table of sums takes a finer row that keeps its CHECK, and a product that is rounded or compared is answered.

CONTROL=1 saves a row with few places.
"""
import os

from lab import Cluster, case, demand

ROW = "0.33,0.67" if os.environ.get("CONTROL") else "0.3333333,0.6666667"


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE readings (kwh DECIMAL(10,3))")
        c.sql("INSERT INTO readings VALUES (1.5)")
        for table in "sums", "checked":
            c.sql(f"CREATE TABLE {table} AS SELECT sum(kwh) AS a, sum(kwh) AS b FROM readings")
        c.sql("ALTER TABLE checked ADD CHECK (a * b > 0)")
        c.save("sums", "p", 1, f"a,b\n{ROW}\n")
        replies = {"a good batch": c.call("PUT", "/v1/tables/checked/batches/p/1", f"a,b\n{ROW}\n", content_type="text/csv"),
                   "round(a * b, 2)": c.ask("SELECT round(a * b, 2) FROM sums")}
        failed = [f"{what} gets {status} {reply['error']['code']}" for what, (status, reply) in replies.items() if status != 200]
        demand(not failed, "; ".join(failed))
