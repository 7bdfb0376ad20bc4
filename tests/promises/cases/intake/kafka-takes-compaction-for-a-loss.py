"""D49, D53: the consumer stops only where records are lost. Compaction loses none, also if it has been turned off since.
CONTROL=1 leaves it on."""
# Nightly: it needs a Kafka broker.
from _intake import CONTROL, count, full_kafka
from _kafka import CLIENT, TopicPartition
from confluent_kafka import Consumer
from confluent_kafka.admin import ConfigResource
from lab import Cluster, case, demand, until


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (n INT)")
        kafka, witness = full_kafka(c), Consumer(CLIENT | {"group.id": "witness", "enable.auto.commit": False})

        def clean_by(policy):
            topic = ConfigResource("topic", "t", {"cleanup.policy": policy, "segment.ms": "100", "min.cleanable.dirty.ratio": "0.01"})
            kafka.admin.alter_configs([topic])[topic].result()

        def is_first_compacted():
            kafka.send('{"n": 2}', key="meter")
            witness.assign([TopicPartition("t", 0, 0)])
            return witness.poll(30).offset() > 0

        clean_by("compact")
        kafka.send('{"n": 1}', key="meter")
        assert kafka.drain()[0] == 0
        assert until(is_first_compacted, 60)
        clean_by("compact" if CONTROL else "delete")
        kafka.send('{"n": 3}', key="meter")
        code, said = kafka.drain()
        demand(code == 0 and count(c, "t WHERE n = 3") == 1, f"the consumer exits with {code}: {said}")
