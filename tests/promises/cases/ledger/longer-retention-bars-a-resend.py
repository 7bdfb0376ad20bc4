"""D89: a given-up batch can be sent again, though one of its rows had expired before the retention grew. CONTROL=1 keeps the short retention."""
from _ledger import CONTROL, at, count, destroy_rows, give_up, put
from lab import Cluster, case, demand, until

DAY = 86_400


@case
def _():
    with Cluster(3) as c:
        batch = f"n,ts\n1,{at(-40 * DAY)}\n10,{at(-DAY)}\n"
        c.sql("CREATE TABLE t (n INT, ts TIMESTAMP) WITH (time_column = 'ts', expiry = 'row')")
        c.save("t", "p", 1, batch)
        c.sql("ALTER TABLE t SET (retention = '30 days')")
        assert until(lambda: count(c, "t") == 1, 60), "nothing expired"
        if not CONTROL:
            c.sql("ALTER TABLE t SET (retention = '10 years')")
        destroy_rows(c)
        assert give_up(c, "t") == 1
        reply = put(c, "t", "p/1", batch)
        demand(c.rows("SELECT n FROM t") == [[10]], f"sent again, it got {reply}")
