"""P1, X36: replicas that are damaged in different places mend each other, also if one of them was down during an erasure.

n1 misses two of 20 batches, and comes back after a meter's `DELETE`. Once all is healthy, n0 loses 16 KB among the first rows,
n1 16 KB among the last, and n2 its disk. CONTROL=1 leaves out the `DELETE`.
"""
# Nightly: it takes longer than a few seconds.
import random
import time

from lab import Cluster, case, demand, until
from _replicas import CONTROL, answer, files, flushed, is_erased, lost, overwrite, remove


@case
def _():
    with Cluster(3, erase_within_ms=3000) as c:
        c.sql("CREATE TABLE t (meter BIGINT, v BIGINT)")
        assert c.healthy()
        chance = random.Random(0)
        rows = lambda: "".join(f"{meter},{chance.getrandbits(50)}\n" for meter in range(2000))
        for seq, csv in enumerate([rows() for _ in range(20)]):
            if seq == 18:
                time.sleep(0.3)
                c.kill("n1")
            c.save("t", "p", seq, "meter,v\n" + csv)
        flushed(c, "n0", "n2")
        if not CONTROL:
            c.sql("DELETE FROM t WHERE meter = 7")
        time.sleep(5)
        c.start("n1")
        assert c.healthy() and (CONTROL or until(lambda: is_erased(c), 60))
        flushed(c)
        time.sleep(3)
        whole = answer(c, "SELECT count(*), sum(v) FROM t")[1]["rows"]
        c.kill(*c.nodes)
        segments = [max(files(c, node, "*.segment"), key=lambda it: it.stat().st_size) for node in ["n0", "n1"]]
        print([(it.name, it.stat().st_size) for it in segments], "equal:", segments[0].read_bytes() == segments[1].read_bytes())
        for segment, share in zip(segments, [0.1, 0.8]):
            overwrite(segment, int(segment.stat().st_size * share), 16 << 10)
        remove(c, "n2", "shards")
        c.start(*c.nodes)
        status, body = answer(c, "SELECT count(*), sum(v) FROM t", seconds=20)
        demand(status == 200 and body["rows"] == whole, f"a query gets {status}, and {sum(it['batches'] for it in lost(c, 't', 2))} of 20 batches are listed as lost")
