"""P20: in a keyed table, a replaced batch bars only its own districts and those of the rows that it had superseded.

Meter 1 is corrected from district 1 to 2. Without that batch, district 1 would seem to have had it all along.
CONTROL=1 replaces nothing.
"""
from _looks import CONTROL, await_erasures, create, csv, expect_counts

from lab import Cluster, case


@case
def _():
    with Cluster(3, erase_within_ms=6000) as c:
        create(c, key=", PRIMARY KEY (meter, ts)")
        c.save("t", "p", 0, csv((0, 0), (1, 1), (11, 1), (2, 2), (3, 3)))
        snapshot = c.save("t", "p", 1, csv((1, 2)))["snapshot"]
        if not CONTROL:
            c.insist("PUT", "/v1/tables/t/batches/p/2?replaces=p/1", csv((4, 3)), content_type="text/csv")
        await_erasures(c)
        expect_counts(c, snapshot, {0: 1, 1: 1, 2: 2, 3: 1}, lost=[1, 2])
