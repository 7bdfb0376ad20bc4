"""D89, P9: a given-up batch that is sent again keeps the rows that never expired, though the retention has grown twice.

CONTROL=1 has it grow once.
"""
# Nightly: a busy machine can miss one of its deadlines.
from _ledger import CONTROL, at, count, destroy_rows, give_up, put
from lab import Cluster, case, demand, until

DAY = 86_400


def expire_a_row_and_lengthen(c, days):
    rows = count(c, "t")
    c.save("t", "other", days, f"n,ts\n0,{at(-(days + 5) * DAY)}\n")
    c.sql(f"ALTER TABLE t SET (retention = '{days} days')")
    assert until(lambda: count(c, "t") == rows, 60), "nothing expired"
    c.sql("ALTER TABLE t SET (retention = '10 years')")


@case
def _():
    with Cluster(3) as c:
        batch = f"n,ts\n1,{at(-40 * DAY)}\n10,{at(-DAY)}\n"
        c.sql("CREATE TABLE t (n INT, ts TIMESTAMP) WITH (time_column = 'ts', expiry = 'row')")
        expire_a_row_and_lengthen(c, 30)
        c.save("t", "p", 1, batch)
        if not CONTROL:
            expire_a_row_and_lengthen(c, 365)
        assert count(c, "t") == 2
        destroy_rows(c)
        assert give_up(c, "t") == 1
        reply = put(c, "t", "p/1", batch)
        demand(count(c, "t") == 2, f"both its rows counted until it was lost, and sent again, it got {reply}")
