"""P61, P13: a list of superseded rows that the earlier release has got wrong is not used by an upgraded node, nor shipped to it.

EARLIER is f9352a16, which misses a key that one batch has twice, once it has restarted. CONTROL=1 repeats no key.
"""
import numpy as np

from _releases import CONTROL, EARLIER, THIS, use
from lab import Cluster, case, demand, until

METERS, FIRST, DAYS = np.random.default_rng(0).choice(10**9, 2000, replace=False), 20_000, 90
KEYS = len(METERS) * 2 * DAYS


def send(c, producer, rounds):
    """A round is a day, and the day on which it was read. It waits until the batch has left the logs."""
    dates = np.datetime_as_string(np.array(rounds, "datetime64[D]"))
    values = iter(np.random.default_rng(1).integers(0, 10_000, len(rounds) * len(METERS)))
    c.save("t", producer, 1, "meter,day,ts,wh\n" + "".join(f"{meter},{day},{read},{next(values)}\n" for day, read in dates for meter in METERS))
    assert until(lambda: sum(log.stat().st_size for log in c.folder.glob("*/data/shards/*/*.log")) < 200_000, 60)


def restart(c, node, binary, wipe=False):
    c.kill(node)
    wipe and c.wipe(node)
    use(binary)
    c.start(node)
    assert c.healthy()


def count(c, node):
    """It is that of the node's own replica, once that can answer."""
    local = lambda: (it := c.insist("POST", "/v1/query", {"sql": "SELECT count(wh) FROM t", "cache": False}, node=node))["stats"]["bytes_moved"] == 0 and it
    return until(local, 60)["rows"][0][0]


@case
def _():
    use(EARLIER)
    with Cluster(3) as c:
        c.sql("CREATE TABLE t (meter INT, day DATE, ts TIMESTAMP, wh INT, PRIMARY KEY (meter, day)) WITH (time_column = 'day')")
        send(c, "collector", [(day, day) for day in range(FIRST + DAYS, FIRST + 2 * DAYS)])
        send(c, "history", [(day, day) for day in range(FIRST, FIRST + DAYS)] + [(FIRST, FIRST + DAYS - 1)] * (not CONTROL))
        c.kill(*c.nodes)
        c.start(*c.nodes)
        assert c.healthy()
        before = [count(c, node) for node in c.nodes]
        assert CONTROL or KEYS not in before, before
        for node, binary, wipe in ("n0", THIS, True), ("n0", EARLIER, False), ("n0", THIS, False), ("n1", THIS, False), ("n2", THIS, True):
            restart(c, node, binary, wipe)
            rows = count(c, node)
            demand(binary == EARLIER or rows == KEYS, f"{node} counts {rows} rows for {KEYS} keys after its upgrade")
