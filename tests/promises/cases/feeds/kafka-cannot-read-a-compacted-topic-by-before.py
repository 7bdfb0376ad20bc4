"""P55, P6: with --whole-before, a compacted topic is read into an empty table, as the refusal of a gap advises.

The broker's cleaner has finished before the consumer starts. CONTROL=1 leaves --whole-before out.
"""
# Nightly: it needs a Kafka broker.
import json
import time

from _feeds import CONTROL, count, event
from _kafka import CLIENT, Kafka, NewTopic, Producer
from lab import Cluster, case, demand

KEYS = 40_000


@case
def _():
    with Cluster(1) as c:
        kafka = Kafka(c)
        kafka.admin.delete_topics(["t"])["t"].result()
        kafka.kill()
        kafka.settings.write_text(kafka.settings.read_text().replace("cleaner.enable=false", "cleaner.backoff.ms=200"))
        kafka.start()
        settings = {"cleanup.policy": "compact", "segment.bytes": 4 << 20, "min.cleanable.dirty.ratio": 0.01}
        kafka.admin.create_topics([NewTopic("t", 1, config=settings)])["t"].result()
        c.sql("CREATE TABLE t (id INT PRIMARY KEY, note TEXT, deleted BOOLEAN)")
        producer = Producer(CLIENT)
        for key in range(KEYS):
            row = {"id": key, "note": "x" * 500}
            for it in event("c", None, row), event("u", row, row):
                producer.produce("t", json.dumps(it), json.dumps({"id": key}))
        producer.flush(60)
        time.sleep(8)
        _, said = kafka.drain("--envelope=debezium", "--deleted-column=deleted", *[] if CONTROL else ["--whole-before"])
        demand(count(c, "t") == KEYS, f"{count(c, 't')} of {KEYS} keys were saved: {said[:330]}")
