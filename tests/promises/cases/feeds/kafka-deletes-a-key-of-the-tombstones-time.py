"""P55, P61: a deletion that cannot name its row stops the consumer, at its start where that can be known.

The table's key has a time, as one with a retention must, and --field takes that from @timestamp. CONTROL=1 has it outside the key.
"""
# Nightly: it needs a Kafka broker.
from _feeds import CONTROL, count, send_pairs
from _kafka import Kafka
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        kafka = Kafka(c)
        c.sql(f"CREATE TABLE t (id INT, ts TIMESTAMP, kw INT, deleted BOOLEAN, PRIMARY KEY ({'id' if CONTROL else 'id, ts'}))")
        send_pairs(kafka, ({"id": 7}, {"id": 7, "kw": 1}), ({"id": 7}, None))
        code, _ = kafka.drain("--envelope=upsert", "--deleted-column=deleted", "--field=ts=@timestamp")
        demand(code != 0 or count(c, "t WHERE NOT deleted") == 0, "the consumer ended with 0, and the deleted key 7 still counts")
