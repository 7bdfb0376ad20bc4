"""D89, P6: a given-up replacement that is sent again gets its unexpired rows back, though the retention has grown.

CONTROL=1 sends it again without `?replaces`.
"""
# Nightly: a busy machine can miss one of its deadlines.
from _ledger import CONTROL, at, count, destroy_rows, give_up, put
from lab import Cluster, case, demand, until

DAY = 86_400


@case
def _():
    with Cluster(3) as c:
        batch = f"n,ts\n1,{at(-40 * DAY)}\n3,{at(-DAY)}\n"
        c.sql("CREATE TABLE t (n INT, ts TIMESTAMP) WITH (time_column = 'ts', expiry = 'row')")
        c.save("t", "p", 1, f"n,ts\n0,{at(-DAY)}\n")
        assert put(c, "t", "p/2?replaces=p/1", batch)[0] == 200
        c.sql("ALTER TABLE t SET (retention = '30 days')")
        assert until(lambda: count(c, "t") == 1, 60), "nothing expired"
        c.sql("ALTER TABLE t SET (retention = '10 years')")
        destroy_rows(c)
        assert give_up(c, "t")
        reply = put(c, "t", "p/2" if CONTROL else "p/2?replaces=p/1", batch)
        demand(count(c, "t") == 1, f"yesterday's row counted until it was lost, and sent again, its batch gets {reply}")
