"""Two other workloads on both engines, while 20,000 rows a second go to each.

A query's CPU is what the cluster uses while it is asked at a steady rate, less what the cluster uses
for the rows alone just before and after. So the cost of saving, for which ClickHouse here keeps one
copy and syncs nothing, is in neither engine's figure. Tallyfold's sockets also carry copies of the rows, so
its bytes are the nodes' own count of their queries' payload, without TCP/IP headers.
"""

import itertools
import multiprocessing
import random
import threading
import time
import zlib
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime

import numpy
import pyarrow

import report
from queries import COUNT, Measure, Query, Table
from tallyfold import ARROW, arrow_stream, batch_path
from usage import Usage

ROWS_A_SECOND = 20_000
SENDERS = 64
ASKERS = 4
MEASURED_SECONDS = 5
# As its users do, the client gathers about half a second of a shard's rows into one insert.
ROWS_AN_INSERT = 1200


def stats(value, series):
    """The benchmark's "stats", of a double and of the column that tells series apart."""
    return (
        COUNT,
        Measure("mean", f"avg({value})", "avg", value),
        Measure("variance", f"var_samp({value})", "varSamp", value),
        Measure("series", f"approx_count_distinct({series})", "uniqCombined", series, "(15)", is_exact=False),
        Measure(
            "p99", f"approx_quantile({value}, 0.99)", "quantileDD", value, "(0.015, 0.99)", is_exact=False
        ),
    )


def exact_percentile(value, fraction):
    # The two engines differ by one in the rank that they take.
    ours = f"percentile_disc({fraction}) WITHIN GROUP (ORDER BY {value})"
    return Measure("percentile", ours, "quantileExact", value, f"({fraction})", is_exact=False)


def ago(seconds, step=None):
    """A time as a client works it out: to the millisecond, or cut to a multiple of `step` seconds."""
    then = time.time() - seconds
    if step:
        return f"{datetime.fromtimestamp(then // step * step, UTC):%F %T}"
    return f"{datetime.fromtimestamp(then, UTC):%F %T.%f}"[:-3]


def names(pattern, numbers):
    return pyarrow.array([pattern.format(number) for number in numbers])


class Web:
    """Requests to 20 services from 200 hosts, each row with its own millisecond."""

    producers = 200
    batch_rows = 200
    history_seconds = 900
    cluster_by = "service"
    columns = (
        "ts TIMESTAMP NOT NULL, service TEXT NOT NULL, host TEXT NOT NULL, endpoint TEXT NOT NULL, "
        "status INT NOT NULL, user_id BIGINT NOT NULL, latency_ms DOUBLE PRECISION NOT NULL, size INT NOT NULL"
    )
    table = Table(
        "requests",
        "ts DateTime64(3), service LowCardinality(String), host LowCardinality(String), endpoint LowCardinality(String), "
        "status UInt16, user_id UInt32, latency_ms Float64, size UInt32",
        order="service, ts",
        rollup_keys=("service", "minute"),
        rollup_measures=stats("latency_ms", "user_id"),
        buckets={"minute": ("date_trunc('minute', ts)", "toStartOfMinute(ts)")},
    )

    def group(self, producer):
        return f"service-{producer // 10:02}"

    def rows(self, chance, producer, end, seconds):
        count = self.batch_rows
        millis = numpy.sort(chance.uniform(end - seconds, end, count) * 1e3).astype("int64")
        return {
            "ts": pyarrow.array(millis * 1000, pyarrow.timestamp("us")),
            "service": pyarrow.repeat(self.group(producer), count),
            "host": pyarrow.repeat(f"web-{producer:03}.example.com", count),
            "endpoint": names("/api/v1/resource-{:02}/items", (chance.zipf(1.3, count) - 1) % 40),
            "status": chance.choice([200, 304, 404, 500], count, p=[0.9, 0.05, 0.035, 0.015]).astype("int32"),
            "user_id": chance.integers(1, 1_000_000, count),
            "latency_ms": chance.lognormal(3, 1, count).round(2),
            "size": chance.lognormal(8, 1.2, count).astype("int32"),
        }

    def queries(self):
        table = self.table
        mean = table.rollup_measures[:2]
        size = Measure("total", "sum(size)", "sum", "size")
        host = f"host = 'web-{random.randrange(self.producers):03}.example.com'"
        return {
            "stats by service and minute": Query(
                table, ("service", "minute"), table.rollup_measures, ago(900, 60)
            ),
            "stats by service, from a millisecond": Query(
                table, ("service",), table.rollup_measures, ago(900), is_aligned=False
            ),
            "count and mean by endpoint": Query(table, ("endpoint",), mean, ago(900, 60)),
            "one host by minute": Query(table, ("minute",), mean, ago(900, 60), host, is_aligned=False),
            "the top ten users": Query(table, ("user_id",), (size,), ago(900, 60), top=10),
            "an exact p99 by service": Query(
                table, ("service",), (COUNT, exact_percentile("latency_ms", 0.99)), ago(900, 60)
            ),
        }


class Fleet:
    """50,000 devices with text ids at 100 sites. A batch has one time, and its devices in a new order."""

    producers = 100
    batch_rows = 490
    history_seconds = 6 * 3600
    cluster_by = "site"
    columns = (
        "ts TIMESTAMP NOT NULL, site TEXT NOT NULL, device TEXT NOT NULL, "
        "temperature DOUBLE PRECISION NOT NULL, battery DOUBLE PRECISION, rssi INT NOT NULL"
    )
    table = Table(
        "fleet",
        "ts DateTime64(3), site LowCardinality(String), device LowCardinality(String), "
        "temperature Float64, battery Nullable(Float64), rssi Int16",
        order="site, ts",
        rollup_keys=("site", "hour"),
        rollup_measures=stats("temperature", "device"),
        buckets={"hour": ("date_trunc('hour', ts)", "toStartOfHour(ts)")},
    )
    DEVICES_EACH = 500

    def group(self, producer):
        return f"site-{producer:02}"

    def rows(self, chance, producer, end, _seconds):
        count = self.batch_rows
        devices = producer * self.DEVICES_EACH + chance.permutation(self.DEVICES_EACH)[:count]
        return {
            "ts": pyarrow.array(numpy.full(count, int(end) * 10**6), pyarrow.timestamp("us")),
            "site": pyarrow.repeat(self.group(producer), count),
            "device": names("device-{:05}", devices),
            "temperature": (15 + devices % 11 + chance.normal(0, 2, count)).round(1),
            "battery": pyarrow.array(chance.uniform(3, 4.2, count).round(2), mask=chance.random(count) < 0.1),
            "rssi": chance.integers(-110, -40, count).astype("int32"),
        }

    def queries(self):
        table = self.table
        hottest = Measure("hottest", "max(temperature)", "max", "temperature")
        device = f"device = 'device-{random.randrange(self.producers * self.DEVICES_EACH):05}'"
        hours = ago(5 * 3600, 3600)
        return {
            "stats by site and hour": Query(table, ("site", "hour"), table.rollup_measures, hours),
            "stats by site, from a millisecond": Query(
                table, ("site",), table.rollup_measures, ago(3600), is_aligned=False
            ),
            "one device by hour": Query(
                table, ("hour",), table.rollup_measures[:2], hours, device, is_aligned=False
            ),
            "the ten hottest devices": Query(table, ("device",), (hottest,), hours, top=10),
            "an exact median by site": Query(
                table, ("site",), (COUNT, exact_percentile("temperature", 0.5)), hours
            ),
        }


WORKLOADS = {"web": Web(), "fleet": Fleet()}


class Feed:
    """Sends each batch to both engines. In ClickHouse, a value of `cluster_by` lies on one shard."""

    def __init__(self, workload, ours, theirs):
        self.workload = workload
        self.ours = ours
        self.shards = theirs.shards
        self.gathered = defaultdict(list)
        self.gathering = threading.Lock()

    def send(self, number, end, seconds):
        workload = self.workload
        seq, producer = divmod(number, workload.producers)
        rows = pyarrow.table(workload.rows(numpy.random.default_rng(number), producer, end, seconds))
        self.save(batch_path(workload.table.name, f"p{producer}", seq), arrow_stream(rows))
        shard = self.shards[zlib.crc32(workload.group(producer).encode()) % len(self.shards)]
        with self.gathering:
            self.gathered[shard].append(rows)
        self.insert(shard, ROWS_AN_INSERT)

    def insert(self, shard, least_rows):
        with self.gathering:
            if sum(map(len, self.gathered[shard])) < least_rows:
                return
            rows = pyarrow.concat_tables(self.gathered.pop(shard))
        shard.sql(f"INSERT INTO peer.{self.workload.table.name} FORMAT ArrowStream", arrow_stream(rows))

    def flush(self):
        for shard in self.shards:
            self.insert(shard, 1)

    def save(self, path, body):
        while True:
            try:
                return self.ours.gateway().request("PUT", path, body, ARROW)
            except RuntimeError as error:
                if not str(error).startswith(("429", "503")):
                    raise
                time.sleep(0.1)

    def history(self, rows):
        """Sends about so many rows of the past, and returns the number of the next batch."""
        workload = self.workload
        rounds = max(1, rows // (workload.producers * workload.batch_rows))
        seconds = workload.history_seconds / rounds
        start = time.time() - workload.history_seconds
        numbers = range(rounds * workload.producers)
        with ThreadPoolExecutor(SENDERS) as pool:
            list(
                pool.map(
                    lambda it: self.send(it, start + (it // workload.producers + 1) * seconds, seconds),
                    numbers,
                )
            )
        self.flush()
        return len(numbers)

    def present(self, first, stop):
        gap = self.workload.batch_rows / ROWS_A_SECOND
        seconds = gap * self.workload.producers
        steadily(lambda nth: self.send(first + nth, time.time(), seconds), gap, SENDERS, stop.is_set)
        self.flush()


def steadily(request, gap, clients, is_over):
    """Makes a request every `gap` seconds, or as soon after as a client is free. Returns how many."""
    began = time.monotonic()
    turns = itertools.count()

    def client(_):
        made = 0
        while not is_over():
            nth = next(turns)
            time.sleep(max(0, began + nth * gap - time.monotonic()))
            request(nth)
            made += 1
        return made

    with ThreadPoolExecutor(clients) as pool:
        return sum(pool.map(client, range(clients)))


def cost(meter, payload_bytes, ask, rate):
    """The mean usage of a query. `payload_bytes` counts what queries have moved so far."""

    def ask_for(seconds):
        end = time.monotonic() + seconds
        return steadily(ask, 1 / rate, ASKERS, lambda: time.monotonic() > end)

    # This opens connections, starts sandboxes, and fills the cache if one may be used.
    ask_for(1)
    before = meter.background(2)
    counts = []
    moved_before = payload_bytes()
    used, seconds = meter.during(lambda: counts.append(ask_for(MEASURED_SECONDS)))
    moved = payload_bytes() - moved_before
    after = meter.background(2)
    cpu_seconds = used.cpu_seconds - (before.cpu_seconds + after.cpu_seconds) / 2 * seconds
    return Usage(cpu_seconds, moved) * (1 / counts[0])


def under_ingest(ours, theirs, options):
    """CPU and bytes of each query of a workload, while its rows arrive."""
    workload = WORKLOADS[options.comparison]
    table = workload.table
    ours.ask(
        f"CREATE TABLE {table.name} ({workload.columns}) WITH (time_column = 'ts', cluster_by = '{workload.cluster_by}')"
    )
    ours.ask(table.our_rollup())
    theirs.start_shards(len(ours.partitions()))
    for shard in theirs.shards:
        table.create_on(shard)
    theirs.start_initiator({"everywhere": theirs.shards})
    table.distribute(theirs.initiator, ["everywhere"])
    first = Feed(workload, ours, theirs).history(options.rows)
    print(
        f"{first * workload.batch_rows:,} rows of history; ClickHouse {theirs.version()} with {len(theirs.shards)} shards"
    )

    # The rows come from another process, so that making them does not hold up the queries.
    stop = multiprocessing.Event()
    feeder = multiprocessing.Process(
        target=Feed(workload, ours, theirs).present, args=(first, stop), daemon=True
    )
    feeder.start()
    columns = ("Tallyfold", "with its cache", "ClickHouse")
    cells = [f"{name}, ms" for name in columns] + ["ours over theirs"] + [f"{name}, KB" for name in columns]
    report.header(f"CPU and bytes of a query, at up to {options.rate} a second", "", "million rows", *cells)
    serials = itertools.cycle(range(1, 1000))
    for name in workload.queries():
        if options.only and not any(word in name for word in options.only):
            continue
        rows = ours.ask(f"SELECT count(*) FROM {table.name}")[0][0]
        costs = (
            cost(
                ours.meter,
                ours.query_bytes,
                lambda _: ours.ask(workload.queries()[name].ours_anew(next(serials))),
                options.rate,
            ),
            cost(
                ours.meter,
                ours.query_bytes,
                lambda _: ours.ask(workload.queries()[name].ours(), cache=True),
                options.rate,
            ),
            cost(
                theirs.meter,
                lambda: theirs.meter.read().bytes,
                lambda _: theirs.ask(workload.queries()[name].theirs()),
                options.rate,
            ),
        )
        share = f"{costs[0].cpu_seconds / costs[2].cpu_seconds:.2f}"
        report.row(
            name,
            report.figure(rows / 1e6),
            *map(report.milliseconds, costs),
            share,
            *map(report.kilobytes, costs),
        )
    stop.set()
    feeder.join()
    if feeder.exitcode != 0:
        raise RuntimeError("some rows could not be sent")

    for query in workload.queries().values():
        query.check(ours.ask(query.ours(), cache=True), theirs.ask(query.theirs()))
    print("\nAt rest, both engines gave the same exact values.")
