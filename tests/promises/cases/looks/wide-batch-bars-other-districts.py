"""P20: a retraction or a DELETE of rows in forty districts bars no look back at another.

CONTROL=1 has them in sixteen.
"""
from _looks import CONTROL, await_erasures, create, csv, expect_counts

from lab import Cluster, case

WIDE = range(16 if CONTROL else 40)


@case
def _():
    with Cluster(3, erase_within_ms=6000) as c:
        for table in ("retracted", "deleted"):
            create(c, table)
            for seq, districts in enumerate([WIDE[:16], WIDE[16:32], WIDE[32:], [99]]):
                if districts:
                    c.save(table, "p", seq, csv(*((0, it) for it in districts)))
            snapshot = c.save(table, "p", 9, csv(*((1, it) for it in WIDE)))["snapshot"]
        c.insist("DELETE", "/v1/tables/retracted/batches/p/9")
        c.sql("DELETE FROM deleted WHERE meter = 1")
        await_erasures(c)
        for table in ("retracted", "deleted"):
            expect_counts(c, snapshot, dict.fromkeys(WIDE, 2) | {99: 1}, lost=WIDE, table=table)
