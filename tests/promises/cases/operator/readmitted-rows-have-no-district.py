"""P13, D85: after `readmit`, a query by the `cluster_by` column finds what a scan finds, although the erasure had taken that value's last row.

CONTROL=1 puts no folder back.
"""
# Nightly: it takes longer than a few seconds.
from _readmit import erase_and_readmit
from lab import Cluster, case, demand


@case
def _():
    with Cluster(3, erase_within_ms=3000) as c:
        assert c.healthy()
        c.sql("CREATE TABLE t (district INT, wh INT) WITH (cluster_by = 'district')")
        for district in range(4):
            c.save("t", f"c{district}", 0, "district,wh\n" + f"{district},1\n" * 100)
        erase_and_readmit(c, "DELETE FROM t WHERE district = 2")
        scanned = sum(row[0] == 2 for row in c.rows("SELECT district FROM t"))
        [[found]] = c.rows("SELECT count(wh) FROM t WHERE district = 2")
        demand(found == scanned, f"a scan has {scanned} rows of the district, and the query by it {found}")
        c.sql("DELETE FROM t WHERE district = 2")
        demand(c.rows("SELECT count(wh) FROM t") == [[300]], "the second DELETE has left rows of the district")
