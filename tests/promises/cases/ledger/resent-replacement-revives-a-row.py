"""P30, P33: the replacement of a batch that was given up and sent again brings no expired row back, though the retention has grown.

CONTROL=1 keeps the short retention.
"""
from _ledger import CONTROL, at, count, destroy_rows, give_up, put
from lab import Cluster, case, demand, until

DAY = 86_400


@case
def _():
    with Cluster(3) as c:
        old, new = f"n,ts\n1,{at(-40 * DAY)}\n", at(-DAY)
        c.sql("CREATE TABLE t (n INT, ts TIMESTAMP) WITH (time_column = 'ts', expiry = 'row')")
        c.save("t", "p", 1, f"{old}10,{new}\n")
        c.sql("ALTER TABLE t SET (retention = '30 days')")
        assert until(lambda: count(c, "t") == 1, 60), "nothing expired"
        if not CONTROL:
            c.sql("ALTER TABLE t SET (retention = '10 years')")
        destroy_rows(c)
        assert give_up(c, "t") == 1
        c.save("t", "p", 1, f"{old}10,{new}\n")
        status, _ = put(c, "t", "p/2?replaces=p/1", f"{old}20,{new}\n")
        demand(c.rows("SELECT n FROM t WHERE n = 1") == [], f"the replacement got {status}, and the expired row counts again")
