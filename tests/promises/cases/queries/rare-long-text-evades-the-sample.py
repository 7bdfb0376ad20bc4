"""P51, D13: groups of which only a few share a long text are answered, and take no node past 1.25 times its memory.

One meter in 200 has the text, so a sample of the groups would seldom see it. CONTROL=1 makes the text short.
"""
# Nightly: the peak of its memory varies with the timing.
import numpy as np

from _queries import CONTROL, MIB, Watch, save
from lab import Cluster, case, demand

METERS, MEMORY = 128_000, 512 * MIB


@case
def _():
    with Cluster(3, memory_bytes=MEMORY) as c:
        assert c.healthy()
        c.sql("CREATE TABLE t (meter BIGINT, tariff BIGINT, wh BIGINT)")
        c.sql("CREATE TABLE tariffs (tariff BIGINT, terms TEXT)")
        save(c, "tariffs", "p", 0, tariff=[0, 1], terms=["plain", "x" * (20 if CONTROL else 1_000_000)])
        meters = np.arange(METERS)
        for seq in range(3):
            save(c, "t", "p", seq, meter=meters, tariff=(meters % 200 == 77).astype("int64"), wh=meters)
        groups = "SELECT meter, terms, sum(wh) AS wh FROM t JOIN tariffs USING (tariff) GROUP BY 1, 2"
        with Watch(c, MEMORY) as watch:
            status, answer = c.call("POST", "/v1/query", {"sql": f"{groups} ORDER BY 3 LIMIT 1", "timeout_ms": 100_000}, timeout=110)
        watch.demand(f"grouping {METERS:,} meters by their terms")
        demand(status == 200 and answer["rows"][0][:2] == [0, "plain"], f"the query got {status} {str(answer)[:200]}")
