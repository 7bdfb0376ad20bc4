"""P33, P44: rows expire from disks that they have filled, also if a view outlives them, and saving then goes on.

A producer sends until three small disks are full. All its rows are due within 40 s. CONTROL=1 gives the view no retention.
"""
# Nightly: it takes longer than a few seconds.
import datetime
import itertools
import random
import time

from lab import Cluster, case, demand, until
from _disks import Disks
from _replicas import CONTROL

RESERVE = 16 << 20


def send(c, seq):
    chance, now = random.Random(seq), datetime.datetime.now(datetime.UTC).replace(tzinfo=None)
    body = "meter,ts,wh,raw\n" + "".join(f"{meter},{now},{chance.getrandbits(40)},{chance.randbytes(24).hex()}\n" for meter in range(2000))
    return c.call("PUT", f"/v1/tables/t/batches/p/{seq}", body, content_type="text/csv")


@case
def _():
    with Cluster(3, memory_bytes=512 << 20) as c:
        disks, seqs = Disks(c, 150 << 20), itertools.count()
        try:
            assert c.healthy()
            c.sql("CREATE TABLE t (meter BIGINT, ts TIMESTAMP, wh BIGINT, raw TEXT) WITH (time_column = 'ts', retention = '40 seconds')")
            lasting = "" if CONTROL else "WITH (retention = '10 years')"
            c.sql(f"CREATE MATERIALIZED VIEW days {lasting} AS SELECT meter, date_trunc('day', ts) AS day, sum(wh), min(wh), max(wh) FROM t GROUP BY 1, 2")
            for node in c.nodes:
                disks.fill(node, RESERVE + 12_000_000)
            began, refusals = time.monotonic(), 0
            while time.monotonic() < began + 35:
                if send(c, next(seqs))[0] != 200:
                    refusals += 1
                    time.sleep(0.5)
            count = lambda: c.insist("POST", "/v1/query", {"sql": "SELECT count(*) FROM t"})["rows"][0][0]
            print(f"{count()} rows have filled the disks, and {refusals} batches were refused")
            assert refusals
            has_expired = until(lambda: count() == 0, 130)
            reply = send(c, next(seqs))
            print(*[line[:400] for node in c.nodes for line in c.log(node).splitlines() if "folded" in line][-1:])
            demand(has_expired, f"90 s after the last was due, {count()} rows are left, and a batch gets {reply}; problems: {c.state()['problems']}")
        finally:
            disks.close()
