"""P55, D54, P61 and docs/kafka.md: the consumer stops at a gap in a compacted topic, unless the table has been up to date within
delete.retention.ms. A cluster is lost, and its address passes to one that was restored from an older backup. Consumers stop
there, and are started again. A key whose tombstone is purged by then does not go on counting in silence.

That setting, a day by default, is 30 s here. Six consumers give the race six tries. CONTROL=1 ends them before the address moves."""
# Nightly: it needs a Kafka broker, and is a race.
import contextlib
import json
import socket
import subprocess
import threading
import time

from _feeds import CONTROL, count, must, send_pairs, tool
from _kafka import ADDRESS, CLIENT, Kafka, NewTopic, TopicPartition
from _tools import command
from confluent_kafka import Consumer
from lab import Cluster, case, demand, until

TABLES = [f"t{n}" for n in range(6)]


def keys_in_topic():
    consumer, keys = Consumer(CLIENT | {"group.id": "g", "enable.partition.eof": True, "enable.auto.commit": False}), set()
    consumer.assign([TopicPartition("t", 0, 0)])
    while (record := consumer.poll(30)) is not None and not record.error():
        keys.add(json.loads(record.key())["id"])
    consumer.close()
    return keys


def balancer(clusters):
    """The URL of a load balancer that leads to the last of these clusters."""
    server = socket.create_server(("127.0.0.1", 0))

    def pump(source, sink):
        with contextlib.suppress(OSError), sink:
            while data := source.recv(65536):
                sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)

    def serve():
        while True:
            near = server.accept()[0]
            try:
                far = socket.create_connection(tuple(clusters[-1].nodes["n0"]["http"].split(":")))
            except OSError:
                near.close()
                continue
            for ends in (near, far), (far, near):
                threading.Thread(target=pump, args=ends, daemon=True).start()

    threading.Thread(target=serve, daemon=True).start()
    return f"http://127.0.0.1:{server.getsockname()[1]}"


def flags(table):
    return "--brokers", ADDRESS, "--topic=t", "--table", table, "--linger-ms=50", "--envelope=upsert", "--deleted-column=deleted"


@case
def _():
    with Cluster(1) as old, Cluster(1) as new:
        kafka = Kafka(old)
        kafka.admin.delete_topics(["t"])["t"].result()
        kafka.kill()
        kafka.settings.write_text(kafka.settings.read_text().replace("cleaner.enable=false", "cleaner.backoff.ms=200"))
        kafka.start()
        settings = {"cleanup.policy": "compact", "segment.ms": 200, "min.cleanable.dirty.ratio": 0.01, "delete.retention.ms": 30_000}
        kafka.admin.create_topics([NewTopic("t", 1, config=settings)])["t"].result()
        send_pairs(kafka, *(({"id": key}, {"id": key, "kw": 5}) for key in (1, 2, 3)))
        url, consumers = balancer(clusters := [old]), []
        for table in TABLES:
            old.sql(f"CREATE TABLE {table} (id INT PRIMARY KEY, kw INT, deleted BOOLEAN)")
            consumers.append(subprocess.Popen(command(old, "kafka", *flags(table), url=url), stderr=subprocess.DEVNULL))
            assert until(lambda table=table: count(old, table) == 3, 30)
        began = time.monotonic()
        must(old, "backup", "--to", old.folder / "backup")
        send_pairs(kafka, ({"id": 2}, None))
        assert until(lambda: all(count(old, f"{table} WHERE deleted") for table in TABLES), 30)

        def is_purged():
            send_pairs(kafka, ({"id": 4}, {"id": 4, "kw": 6}))
            time.sleep(1)
            return 2 not in keys_in_topic()
        assert until(is_purged, 45), "the broker kept the tombstone"
        time.sleep(2)
        assert all(it.poll() is None for it in consumers)
        old.kill("n0")
        must(new, "restore", "--from", old.folder / "backup")
        # A consumer notes its time once a minute.
        time.sleep(max(0, began + 66 - time.monotonic()))
        for consumer in consumers if CONTROL else []:
            consumer.kill()
        clusters.append(new)
        assert all(it.wait(30) for it in consumers)
        silent = [table for table in TABLES if tool(new, "kafka", *flags(table), "--stop-at-end")[0] == 0
                  and count(new, f"{table} WHERE id = 2 AND NOT deleted")]
        demand(not silent, f"the consumers of {silent} ended with 0, and the deleted key 2 counts")
