"""throughput.py [PARTITIONS [RATE [SECONDS]]]: one consumer between one broker and a cluster of six nodes.

Meters report as JSON at a fixed rate, and the consumer's lag is sampled. Then a second consumer reads the
whole topic into another table as fast as it can. Use a release build.
"""

import multiprocessing, os, random, sys, time

from brokers import Brokers
from cluster import Cluster
from confluent_kafka import Producer
from harness import Consumer, Pipe, eventually

METERS = 200_000
PRODUCERS = 4
TABLE = """(meter_id BIGINT NOT NULL, district TEXT NOT NULL, feeder INT, tariff TEXT, ts TIMESTAMP NOT NULL,
  kwh DECIMAL(12,3), voltage DOUBLE PRECISION) WITH (time_column = 'ts')"""


def produce(addresses, share, partitions, rate, seconds, ready):
    producer = Producer({"bootstrap.servers": addresses, "enable.idempotence": True, "linger.ms": 20,
                         "compression.type": "lz4", "queue.buffering.max.messages": 0, "log_level": 0})
    meters = range(share, METERS, PRODUCERS)
    heads = [f'{{"meter_id":{n},"district":"d{n % 40:02}","feeder":{n % 997},"tariff":"t{n % 3}",' for n in meters]
    tails = [f'"kwh":{random.expovariate(4):.3f},"voltage":{random.gauss(230, 2):.1f}}}' for _ in range(9973)]
    per_second = rate // PRODUCERS
    ready.wait()
    began = time.monotonic()
    for n in range(per_second * seconds):
        if n % 1000 == 0:
            time.sleep(max(0, began + n / per_second - time.monotonic()))
            producer.poll(0)
            now = time.strftime('"ts":"%Y-%m-%dT%H:%M:%SZ",', time.gmtime())
        at = n % len(meters)
        producer.produce("readings", heads[at] + now + random.choice(tails), partition=meters[at] % partitions)
    producer.flush()


def cpu_seconds(pid):
    with open(f"/proc/{pid}/stat") as stat:
        return sum(map(int, stat.read().split()[13:15])) / os.sysconf("SC_CLK_TCK")


def peak_megabytes(pid):
    with open(f"/proc/{pid}/status") as status:
        return next(int(line.split()[1]) >> 10 for line in status if line.startswith("VmHWM"))


def report(consumer, total):
    pid = consumer.process.pid
    print(f"  the consumer took {cpu_seconds(pid) / total * 1e6:.2f} µs a reading, and {peak_megabytes(pid)} MB")
    consumer.kill()


if __name__ == "__main__":
    given = list(map(int, sys.argv[1:]))
    partitions, rate, seconds = given + [8, 200_000, 60][len(given):]
    total = rate // PRODUCERS * PRODUCERS * seconds
    brokers = Brokers(1)
    pipe = Pipe(brokers, Cluster(6), "readings", partitions, TABLE)
    consumer = Consumer(pipe)
    eventually("the lag", lambda: consumer.metric("lag"), 0)

    spawn = multiprocessing.get_context("spawn")
    ready = spawn.Barrier(PRODUCERS + 1)
    producers = [spawn.Process(target=produce, args=(brokers.addresses(), share, partitions, rate, seconds, ready))
                 for share in range(PRODUCERS)]
    for producer in producers:
        producer.start()
    ready.wait()
    began = time.monotonic()
    lags = []
    while any(producer.is_alive() for producer in producers):
        time.sleep(0.25)
        lags.append(consumer.metric("lag"))
    produced = time.monotonic()
    eventually("the offsets", lambda: consumer.metric("offset"), total)
    print(f"live: {total / (produced - began):,.0f} readings a second; the lag was at most {max(lags):,}, and the"
          f" last reading was saved {time.monotonic() - produced:.1f} s after it was produced")
    assert pipe.rows("SELECT count(*) FROM readings") == [[total]]
    report(consumer, total)

    pipe.cluster.ask("DROP TABLE readings PURGE")
    pipe.cluster.ask(f"CREATE TABLE readings {TABLE}")
    began = time.monotonic()
    consumer = Consumer(pipe)
    eventually("the offsets", lambda: consumer.metric("offset"), total, seconds=600)
    print(f"backlog: {total / (time.monotonic() - began):,.0f} readings a second")
    assert pipe.rows("SELECT count(*) FROM readings") == [[total]]
    report(consumer, total)
