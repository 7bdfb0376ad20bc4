"""P55, P61 and docs/kafka.md: with --whole-before, an update of a key deletes the old one, or the consumer stops.

The update's new row has a number that is too large for its column. CONTROL=1 has one that fits.
"""
# Nightly: it needs a Kafka broker.
from _feeds import CONTROL, count, event, send_pairs
from _kafka import Kafka
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        kafka = Kafka(c)
        c.sql("CREATE TABLE t (id INT, ts TIMESTAMP, kw INT, deleted BOOLEAN, PRIMARY KEY (id, ts))")
        first = {"id": 7, "ts": "2026-03-01T10:00:00Z", "kw": 1}
        moved = {"id": 7, "ts": "2026-03-01T11:00:00Z", "kw": 2 if CONTROL else 1 << 40}
        send_pairs(kafka, *(({"id": 7}, it) for it in (event("c", None, first), event("u", first, moved), event("d", moved))))
        code, _ = kafka.drain("--envelope=debezium", "--deleted-column=deleted", "--whole-before", "--dead-letter-table=bad")
        demand(code != 0 or count(c, "t WHERE NOT deleted") == 0, "the consumer ended with 0, and a row counts though the source is empty")
