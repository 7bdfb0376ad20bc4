"""P32: once a meter is deleted and erased, no folder has its rows, not even those that had expired beside younger rows of their batch.

CONTROL=1 has the rows expire by `expiry = 'row'`, without a key.
"""
import datetime
import os

from lab import Cluster, case, demand, until

KEY, OPTION = ("", ", expiry = 'row'") if os.environ.get("CONTROL") else (", PRIMARY KEY (meter, ts)", "")
NAME = "QXZKWVJ"


@case
def _():
    old, young = (datetime.date.today() - datetime.timedelta(days) for days in (40, 5))
    with Cluster(3, erase_within_ms=6000) as c:
        c.sql(f"CREATE TABLE t (meter INT, ts TIMESTAMP, customer TEXT{KEY}) WITH (time_column = 'ts'{OPTION})")
        c.save("t", "p", 1, f"meter,ts,customer\n7,{old},{NAME}\n7,{young},{NAME}\n8,{young},other\n")
        c.sql("ALTER TABLE t SET (retention = '30 days')")
        assert until(lambda: c.rows("SELECT count(*) FROM t") == [[2]], 60)
        c.sql("DELETE FROM t WHERE meter = 7")
        assert until(lambda: c.rows("SELECT bool_and(done) FROM system.erasures") == [[True]], 90)
        c.pause(*c.nodes)
        found = [str(it.relative_to(c.folder)) for node in c.nodes for it in c.data(node).rglob("*") if it.is_file() and NAME.encode() in it.read_bytes()]
        demand(not found, f"the erasure is done, and the customer's name is in {found}")
