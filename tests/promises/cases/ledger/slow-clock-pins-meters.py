"""D106, D110, P44: a meter follows its new producer, also if one of its batches once went through a node whose clock was behind.

That clock is set right before the meters move. CONTROL=1 leaves it right all along.
"""
# Nightly: it takes longer than a few seconds.
import datetime
import os
import time

from cases.replicas._replicas import listing
from lab import Cluster, case, demand

OLD, MOVED = range(100, 200), range(10)


def readings(*groups):
    now = datetime.datetime.now(datetime.UTC)
    return "meter,ts\n" + "".join(f"{meter},{now}\n" for group in groups for meter in group)


def partitions(c, producer, seq):
    [line] = [it for it in listing(c, "t") if (it["producer"], it["seq"]) == (producer, seq)]
    return sorted(part["partition"] for part in line["parts"])


@case
def _():
    with Cluster(6) as c:
        assert c.healthy()
        c.sql("CREATE TABLE t (meter BIGINT, ts TIMESTAMP, PRIMARY KEY (meter, ts)) WITH (time_column = 'ts')")
        c.save("t", "a", 0, readings(MOVED, range(10, 100)))
        c.save("t", "b", 0, readings(OLD))
        assert partitions(c, "a", 0) != partitions(c, "b", 0), "the producers share a home"
        c.kill("n2")
        c.start("n2", env={} if os.environ.get("CONTROL") else c.clock("-1y"))
        c.save("t", "a", 1, readings(MOVED, range(10, 100)), node="n2")
        c.kill("n2")
        c.start("n2")
        assert c.healthy()
        for seq in range(2, 32):
            c.save("t", "a", seq, readings(range(10, 100)))
            c.save("t", "b", seq, readings(OLD, MOVED))
            if len(partitions(c, "b", seq)) == 1:
                break
            time.sleep(1)
        demand(len(partitions(c, "b", seq)) == 1, "after 30 live readings at their new producer, the meters' rows still go to the old one's partition")
