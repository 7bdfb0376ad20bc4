"""P61, P13, D112: a replica that takes a peer's list of superseded rows still counts one row for each key.

An editor's batches lie in two partitions. One replica gets an empty disk, and one more batch comes.
A second loses only its list, while the third is away.
CONTROL=1 leaves the first replica its disk.
"""
# Nightly: it takes longer than a few seconds.
import random
import shutil
import time

from cases.repair._repair import CONTROL, answer, planned, readings, replace_disk, replicas
from lab import case, demand, until

METERS, BATCHES = 60_000, 60


@case
def _():
    with planned(6, memory_bytes=512 << 20) as c:
        assert c.healthy() and until(lambda: len(replicas(c)) == 2, 60) and c.healthy()
        c.sql("CREATE TABLE t (meter INT, ts TIMESTAMP, wh INT, PRIMARY KEY (meter, ts)) WITH (time_column = 'ts')")
        c.save("t", "north", 0, readings(range(METERS // 2), 0))
        c.save("t", "south", 0, readings(range(METERS // 2, METERS), 0))
        for seq in range(1, BATCHES + 1):
            c.save("t", "editor", seq, readings(random.sample(range(METERS), METERS), seq))
        due = c.rows("SELECT count(*), sum(wh) FROM t")
        first, second, third = replicas(c)[0]
        assert c.healthy()
        if not CONTROL:
            replace_disk(c, first)
        assert c.healthy()
        c.save("t", "editor", 100, readings(range(METERS), BATCHES))
        time.sleep(5)
        c.kill(second, third)
        for folder in c.data(second).glob("shards/*/superseded"):
            shutil.rmtree(folder)
        c.start(second)
        time.sleep(3)
        rows = answer(c, "SELECT count(*), sum(wh) FROM t")
        demand(rows == due, f"{due} has become {rows}")
