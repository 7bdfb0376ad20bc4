"""P20: a look back is a 410 only if an erasure has removed what it needs."""
# Nightly: it takes longer than a few seconds.
from _pairs import await_erasures

from lab import Cluster, case, demand

UNTOUCHED = ("district = 'south'", "ts >= '2026-02-01' AND ts < '2026-03-01'", "meter = 8")


@case
def _():
    with Cluster(3, erase_within_ms=30_000) as c:
        c.sql("CREATE TABLE t (meter INT, district TEXT, ts TIMESTAMP) WITH (time_column = 'ts', cluster_by = 'district')")
        for seq, row in enumerate(["7,north,2026-01-05", "9,south,2026-01-05", "8,north,2026-02-05", "7,north,2026-03-05"]):
            snapshot = c.save("t", "p", seq, f"meter,district,ts\n{row}\n")["snapshot"]
        c.sql("DELETE FROM t WHERE meter = 7")
        await_erasures(c)
        barred = [where for where in UNTOUCHED if c.ask(f"SELECT count(*) FROM t WHERE {where}", as_of=snapshot)[1].get("rows") != [[1]]]
        demand(not barred, f"no erased row has {' or '.join(barred)}, and yet those are refused")
