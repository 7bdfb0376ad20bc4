"""P55, P61 and docs/kafka.md: with --envelope, the consumer stops at a deletion that cannot be saved, even with a dead-letter table.

The deletion is as Debezium's ExtractNewRecordState rewrites it. CONTROL=1 has a tombstone.
"""
# Nightly: it needs a Kafka broker.
from _feeds import CONTROL, count, send_pairs
from _kafka import Kafka
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        kafka = Kafka(c)
        c.sql("CREATE TABLE t (id INT PRIMARY KEY, kw INT, deleted BOOLEAN)")
        deletion = None if CONTROL else {"id": 7, "kw": 0, "__deleted": "true"}
        send_pairs(kafka, ({"id": 7}, {"id": 7, "kw": 1, "__deleted": "false"}), ({"id": 7}, deletion))
        code, _ = kafka.drain("--envelope=upsert", "--deleted-column=deleted", "--ignore-extra-fields", "--dead-letter-table=bad")
        demand(code != 0 or count(c, "t WHERE NOT deleted") == 0, "the consumer ended with 0, and the deleted key 7 still counts")
