"""A topic, its table and its consumers. The producer is librdkafka, which shares no code with the consumer."""

import atexit, json, re, socket, subprocess, tempfile, time, urllib.request

from cluster import BINARY
from confluent_kafka import Consumer as Reader, KafkaError, Producer, TopicPartition
from confluent_kafka.admin import NewTopic


def same(actual, expected):
    assert actual == expected, f"expected {expected!r:.2000}, not {actual!r:.2000}"


def says(error, words):
    assert words in (error or ""), f"expected an error with {words!r}, not {error!r}"


def eventually(what, observe, expected=True, seconds=120):
    deadline = time.monotonic() + seconds
    while (seen := observe()) != expected:
        assert time.monotonic() < deadline, f"{what}: expected {expected}, but it is still {seen}"
        time.sleep(0.1)


class Pipe:
    """A topic and a table of the same name."""

    def __init__(self, brokers, cluster, name, partitions=1, table="(n BIGINT NOT NULL, note TEXT)", **config):
        self.brokers = brokers
        self.cluster = cluster
        self.name = name
        self.create_topic(partitions, config)
        cluster.ask(f"CREATE TABLE {name} {table}")

    def create_topic(self, partitions=1, config={}):
        self.brokers.admin.create_topics([NewTopic(self.name, partitions, config=config)])[self.name].result()

    def producer(self, **config):
        """With more than one request in flight, librdkafka repeats or loses records although it is idempotent."""
        return Producer({"bootstrap.servers": self.brokers.addresses(), "enable.idempotence": True,
                         "max.in.flight": 1, "log_level": 0, **config})

    def send(self, values, partition=0, producer=None, key=lambda value: None):
        """A number stands for the JSON of a row."""
        producer = self.producer() if producer is None else producer
        errors = []
        for value in values:
            text = json.dumps({"n": value}) if isinstance(value, int) else value
            producer.produce(self.name, text, key(value), partition, lambda error, _: errors.append(error))
        assert producer.flush(60) == 0 and not any(errors), [error for error in errors if error][:1]

    def values(self, partitions):
        """The value of every record in the topic."""
        reader = Reader({"bootstrap.servers": self.brokers.addresses(), "group.id": self.name, "log_level": 0,
                         "enable.auto.commit": False, "enable.partition.eof": True})
        reader.assign([TopicPartition(self.name, partition, 0) for partition in range(partitions)])
        values, ended, deadline = [], set(), time.monotonic() + 120
        while len(ended) < partitions:
            assert time.monotonic() < deadline, "the topic could not be read to its end"
            for record in reader.consume(10_000, 1):
                if record.error() is None:
                    values.append(record.value())
                elif record.error().code() == KafkaError._PARTITION_EOF:
                    ended.add(record.partition())
        reader.close()
        return values

    def rows(self, sql):
        return json.loads(self.cluster.ask(sql)[1])["rows"]

    def numbers(self):
        return [n for n, in self.rows(f"SELECT n FROM {self.name} ORDER BY n LIMIT 100000")]

    def command(self, *options, listener="PLAINTEXT"):
        gateways = ",".join(node["http"] for node in self.cluster.nodes if "gateway" in node["roles"])
        return [BINARY, "kafka", "--url", gateways, "--brokers", self.brokers.addresses(listener),
                "--topic", self.name, "--table", self.name, *map(str, options)]

    def drain(self, *options, listener="PLAINTEXT"):
        """Runs a consumer to the end of the topic, and gives its error, if any."""
        command = self.command("--stop-at-end", "--linger-ms=50", *options, listener=listener)
        ended = subprocess.run(command, capture_output=True, text=True, timeout=120)
        return ended.stderr[ended.stderr.rfind("\nerror: ") + 1:] if ended.returncode else None


class Consumer:
    def __init__(self, pipe, *options):
        with socket.create_server(("127.0.0.1", 0)) as probe:
            self.address = "127.0.0.1:%d" % probe.getsockname()[1]
        self.log = tempfile.TemporaryFile("a+")
        self.process = subprocess.Popen(pipe.command("--metrics", self.address, *options), stderr=self.log)
        atexit.register(self.kill)

    def kill(self):
        self.process.kill()
        self.process.wait()

    def said(self):
        self.log.seek(0)
        return self.log.read()

    def check_is_running(self):
        assert self.process.poll() is None, f"it has ended with {self.process.returncode}: {self.said()[-4000:]}"

    def metric(self, name):
        """The sum of the series that begin so, or None if there is none yet."""
        self.check_is_running()
        try:
            page = urllib.request.urlopen(f"http://{self.address}/metrics").read().decode()
        except OSError:
            return None
        values = re.findall(rf"^tallyfold_kafka_{re.escape(name)}\S* (\d+)$", page, re.M)
        return sum(map(int, values)) if values else None
