"""A running consumer follows each ALTER TABLE, so CSV records, which name no column, go on after a rename.

CONTROL=1 adds a column instead.
"""
# Nightly: it needs a Kafka broker.
from _connectors import CONTROL, count
from _kafka import Kafka
from lab import Cluster, case, demand, until


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (meter INT, wh INT)")
        kafka = Kafka(c)
        kafka.send("1,10")
        consumer = kafka.consumer("--format", "csv")
        assert until(lambda: count(c, "t") == 1, 60)
        c.sql("ALTER TABLE t " + ("ADD note TEXT" if CONTROL else "RENAME wh TO energy"))
        kafka.send("2,20")
        assert until(lambda: count(c, "t") == 2 or consumer.poll() is not None, 60)
        demand(consumer.poll() is None, f"the consumer has exited with {consumer.poll()}")
