"""D89, P9: a given-up batch that is sent again keeps the rows that never expired. It came between two floors, and expiry
has since passed the lower one. CONTROL=1 leaves out that last expiry."""
# Nightly: a busy machine can miss one of its deadlines.
from _ledger import CONTROL, at, count, destroy_rows, give_up, put
from lab import Cluster, case, demand, until

DAY = 86_400


def expire_a_row(c, days, rows_left):
    c.save("t", "other", days, f"n,ts\n0,{at(-(days + 5) * DAY)}\n")
    c.sql(f"ALTER TABLE t SET (retention = '{days} days')")
    assert until(lambda: count(c, "t") == rows_left, 60), "nothing expired"


@case
def _():
    with Cluster(3) as c:
        batch = f"n,ts\n1,{at(-500 * DAY)}\n2,{at(-40 * DAY)}\n3,{at(-DAY)}\n"
        c.sql("CREATE TABLE t (n INT, ts TIMESTAMP) WITH (time_column = 'ts', expiry = 'row')")
        expire_a_row(c, 30, 0)
        c.sql("ALTER TABLE t SET (retention = '10 years')")
        c.save("t", "p", 1, batch)
        expire_a_row(c, 365, 2)
        c.sql("ALTER TABLE t SET (retention = '10 years')")
        if not CONTROL:
            expire_a_row(c, 300, 2)
        destroy_rows(c)
        assert give_up(c, "t") == 1
        reply = put(c, "t", "p/1", batch)
        demand(count(c, "t") == 2, f"two of its rows counted until it was lost, and {count(c, 't')} after it got {reply}")
