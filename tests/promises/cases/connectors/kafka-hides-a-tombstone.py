"""P55: a tombstone for a keyed table has its effect there, or is a dead letter.

CONTROL=1 sends an empty object in its place.
"""
# Nightly: it needs a Kafka broker.
from _connectors import CONTROL, count
from _kafka import Kafka
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        kafka = Kafka(c)
        c.sql("CREATE TABLE t (meter INT PRIMARY KEY, tariff INT)")
        kafka.send('{"meter": 1, "tariff": 2}', "{}" if CONTROL else None, key="1")
        code, error = kafka.drain("--dead-letter-table", "letters")
        assert code == 0, error
        demand(not count(c, "t") or count(c, "letters"), "the deleted key still counts, and there is no dead letter")
