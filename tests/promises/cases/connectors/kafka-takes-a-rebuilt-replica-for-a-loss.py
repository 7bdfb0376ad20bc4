"""P55, D49: the consumer goes on in a compacted topic whose leader has copied the log anew, as after a new disk. Kafka has lost nothing.
CONTROL=1 restarts that broker with its old log."""
# Nightly: it needs a Kafka broker.
import os
import pathlib
import shutil
import sys

from _connectors import CONTROL, must, tool
from _kafka import CACHE, KafkaException, NewTopic, Producer, TopicPartition
from confluent_kafka import Consumer, ElectionType
from lab import Cluster, case, demand, until

os.environ["KAFKA_JARS"] = str(CACHE / "jars")
sys.path.append(str(pathlib.Path(__file__).resolve().parents[4] / "crates/tallyfold/tests/kafka"))
from brokers import Brokers  # noqa: E402

COMPACTED = {"cleanup.policy": "compact", "segment.ms": "100", "min.cleanable.dirty.ratio": "0.01"}


@case
def _():
    brokers = Brokers(3)
    client = {"bootstrap.servers": brokers.addresses(), "log_level": 0}
    drain = ["kafka", "--brokers", brokers.addresses(), "--topic", "t", "--table", "t", "--stop-at-end"]

    def send(meter, tariff):
        producer = Producer(client)
        producer.produce("t", f'{{"meter": {meter}, "tariff": {tariff}}}', str(meter))
        assert not producer.flush(60)

    def is_led_by_0():
        try:
            brokers.admin.elect_leaders(ElectionType.PREFERRED).result()
            return brokers.admin.list_topics("t", 10).topics["t"].partitions[0].leader == 0
        except KafkaException:
            return None

    def is_compacted():
        send(2, 9)
        reader = Consumer(client | {"group.id": "check", "enable.auto.commit": False})
        reader.assign([TopicPartition("t", 0, 1)])
        return reader.poll(30).offset() > 1

    with Cluster(1) as c:
        c.sql("CREATE TABLE t (meter INT PRIMARY KEY, tariff INT)")
        brokers.admin.create_topics([NewTopic("t", 1, replica_assignment=[[0, 1, 2]], config=COMPACTED)])["t"].result()
        send(1, 1)
        brokers.kill(0)
        assert until(lambda: is_led_by_0() is False, 60)
        send(2, 1)
        must(c, *drain)
        brokers.start(0)
        assert until(is_led_by_0, 60) and until(is_compacted, 60)
        brokers.kill(0)
        assert until(lambda: is_led_by_0() is False, 60) and until(is_compacted, 60)
        if not CONTROL:
            shutil.rmtree(brokers.dir / "data0/t-0")
        brokers.start(0)
        assert until(is_led_by_0, 60)
        code, said = tool(c, *drain)
        rows = c.rows("SELECT * FROM t ORDER BY 1")
        demand((code, rows) == (0, [[1, 1], [2, 9]]), f"the table stays at {rows}: {said[said.rfind('error: '):][:130]}")
