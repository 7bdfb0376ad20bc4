"""D89, P6, P9: a given-up batch that is sent again gets its unexpired rows back, though the retention has grown and
expiry has since passed that floor. CONTROL=1 does not shorten the retention again."""
# Nightly: a busy machine can miss one of its deadlines.
from _ledger import CONTROL, at, count, destroy_rows, give_up, put
from lab import Cluster, case, demand, until

DAY = 86_400


@case
def _():
    with Cluster(3) as c:
        batch = f"n,ts\n1,{at(-40 * DAY)}\n2,{at(-20 * DAY)}\n3,{at(-DAY)}\n"
        c.sql("CREATE TABLE t (n INT, ts TIMESTAMP) WITH (time_column = 'ts', expiry = 'row')")
        c.save("t", "p", 1, batch)
        c.sql("ALTER TABLE t SET (retention = '30 days')")
        assert until(lambda: count(c, "t") == 2, 60), "nothing expired"
        c.sql("ALTER TABLE t SET (retention = '10 years')")
        if not CONTROL:
            c.sql("ALTER TABLE t SET (retention = '10 days')")
            assert until(lambda: count(c, "t") == 1, 60), "nothing expired"
        rows = count(c, "t")
        destroy_rows(c)
        assert give_up(c, "t") == 1
        reply = put(c, "t", "p/1", batch)
        demand(count(c, "t") == rows, f"yesterday's row counted until it was lost, and sent again, its batch gets {reply}")
