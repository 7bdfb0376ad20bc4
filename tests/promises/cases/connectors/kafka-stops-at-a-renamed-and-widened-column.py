"""A running consumer follows each ALTER TABLE, also if a column is renamed and widened between two CSV records.

CONTROL=1 only renames it.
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
        c.pg().execute("ALTER TABLE t RENAME wh TO energy" + ("" if CONTROL else "; ALTER TABLE t ALTER energy TYPE BIGINT"))
        kafka.send("2,20")
        assert until(lambda: count(c, "t") == 2 or consumer.poll() is not None, 60)
        demand(consumer.poll() is None, f"the consumer has exited with {consumer.poll()}")
