"""Real Apache Kafka brokers on loopback, which stop when this process does."""

import atexit, os, signal, socket, subprocess, tempfile, time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from confluent_kafka import KafkaException
from confluent_kafka.admin import AdminClient

JAVA = ["java", "-Xmx768m", "-XX:+UseSerialGC", "-cp", os.environ["KAFKA_JARS"] + "/*",
        "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn"]
USER, PASSWORD = "meters", "correct-horse"
# Each broker has a port for each of these. SSL wants a certificate of its clients.
LISTENERS = ["PLAINTEXT", "CONTROLLER", "SASL_SSL", "SSL"]


def free_ports(count):
    """They are below the range from which the kernel picks, so none is taken while its broker is down."""
    first = int(os.environ.get("KAFKA_BASE_PORT", 19000))
    def is_free(port):
        with socket.socket() as probe:
            probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            try:
                probe.bind(("127.0.0.1", port))
            except OSError:
                return False
            return True
    return [port for port in range(first, first + 20 * count) if is_free(port)][:count]


class Brokers:
    def __init__(self, count):
        self.folder = tempfile.TemporaryDirectory()
        self.dir = Path(self.folder.name)
        ports = iter(free_ports(count * len(LISTENERS)))
        self.ports = [{name: next(ports) for name in LISTENERS} for _ in range(count)]
        self.processes = {}
        atexit.register(self.stop)

        subprocess.run([os.environ["TALLYFOLD"], "certs", "--dir", self.dir / "certs", "n0", "n1"],
                       check=True, capture_output=True)
        self.ca = self.dir / "certs/ca.pem"
        self.client_cert = self.dir / "certs/n1/node.pem"
        self.client_key = self.dir / "certs/n1/node.key"
        keystore = [(self.dir / "certs/n0" / name).read_text() for name in ["node.key", "node.pem"]]
        (self.dir / "keystore.pem").write_text("".join(keystore))

        with ThreadPoolExecutor() as pool:
            list(pool.map(self.format, range(count)))
        for broker in range(count):
            self.start(broker)
        self.admin = AdminClient({"bootstrap.servers": self.addresses(), "log_level": 0})
        self.wait_until_all_serve()

    def addresses(self, listener="PLAINTEXT"):
        return ",".join(f"127.0.0.1:{ports[listener]}" for ports in self.ports)

    def format(self, broker):
        count = len(self.ports)
        listeners = {name: f"{name}://127.0.0.1:{port}" for name, port in self.ports[broker].items()}
        voters = [f"{at}@127.0.0.1:{ports['CONTROLLER']}" for at, ports in enumerate(self.ports)]
        modules = "org.apache.kafka.common.security"
        scram = f"{modules}.scram.ScramLoginModule required;"
        settings = {
            "process.roles": "broker,controller",
            "node.id": broker,
            "log.dirs": self.dir / f"data{broker}",
            "listeners": ",".join(listeners.values()),
            "controller.listener.names": "CONTROLLER",
            "listener.security.protocol.map": "PLAINTEXT:PLAINTEXT,CONTROLLER:PLAINTEXT,SASL_SSL:SASL_SSL,SSL:SSL",
            "controller.quorum.voters": ",".join(voters),
            "auto.create.topics.enable": "false",
            "default.replication.factor": count,
            "min.insync.replicas": count // 2 + 1,
            "offsets.topic.replication.factor": count,
            "transaction.state.log.replication.factor": count,
            "transaction.state.log.min.isr": count // 2 + 1,
            "transaction.state.log.num.partitions": 1,
            "broker.heartbeat.interval.ms": 500,
            "broker.session.timeout.ms": 3000,
            "log.cleaner.backoff.ms": 200,
            "log.cleaner.dedupe.buffer.size": 4 << 20,
            "ssl.keystore.type": "PEM",
            "ssl.keystore.location": self.dir / "keystore.pem",
            "ssl.truststore.type": "PEM",
            "ssl.truststore.location": self.ca,
            "listener.name.ssl.ssl.client.auth": "required",
            "sasl.enabled.mechanisms": "PLAIN,SCRAM-SHA-256,SCRAM-SHA-512",
            "listener.name.sasl_ssl.plain.sasl.jaas.config":
                f'{modules}.plain.PlainLoginModule required user_{USER}="{PASSWORD}";',
            "listener.name.sasl_ssl.scram-sha-256.sasl.jaas.config": scram,
            "listener.name.sasl_ssl.scram-sha-512.sasl.jaas.config": scram,
        }
        path = self.dir / f"{broker}.properties"
        path.write_text("".join(f"{name}={value}\n" for name, value in settings.items()))
        users = [f"--add-scram=SCRAM-SHA-{bits}=[name={USER},password={PASSWORD}]" for bits in [256, 512]]
        command = [*JAVA, "kafka.tools.StorageTool", "format", "-t", "dGFsbHlmb2xkLWthZmthAA", "-c", path, *users]
        formatted = subprocess.run(command, capture_output=True, text=True)
        assert formatted.returncode == 0, formatted.stdout + formatted.stderr

    def start(self, broker):
        with open(self.dir / f"{broker}.log", "a") as log:
            command = [*JAVA, "kafka.Kafka", self.dir / f"{broker}.properties"]
            self.processes[broker] = subprocess.Popen(command, stdout=log, stderr=log)

    def kill(self, broker):
        self.processes[broker].kill()
        self.processes[broker].wait()

    def wait_until_all_serve(self):
        deadline = time.monotonic() + 180
        while time.monotonic() < deadline:
            for broker, process in self.processes.items():
                assert process.poll() is None, (self.dir / f"{broker}.log").read_text()[-4000:]
            try:
                if len(self.admin.list_topics(timeout=2).brokers) == len(self.ports):
                    return
            except KafkaException:
                pass
            time.sleep(0.2)
        raise TimeoutError("the brokers did not all start")

    def stop(self):
        for broker in self.processes:
            self.kill(broker)
        self.folder.cleanup()


if __name__ == "__main__":
    print("A broker is at", Brokers(1).addresses(), "until Ctrl-C", flush=True)
    signal.pause()
