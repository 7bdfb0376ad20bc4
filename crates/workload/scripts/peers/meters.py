"""The benchmark's queries on both engines, over the same rows in the same places.

Tallyfold's benchmark loads its history. Each partition's batches are then fetched from Tallyfold and
inserted into one shard of ClickHouse, in the narrowest types that hold them.
"""

import itertools
import random
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import replace
from datetime import UTC, datetime, timedelta

import pyarrow

import report
from clickhouse import COMPACT, FRUGAL
from queries import COUNT, Measure, Query, Table
from tallyfold import arrow_stream, batch_path

# The delayed ACKs of one answer are not counted with the next.
PAUSE_SECONDS = 0.25
BATCHES_AN_INSERT = 2000
FETCHES_AT_ONCE = 8
LOAD_SECONDS = 10

KWH = "toFloat64(kwh)"
SUM = Measure("total", "sum(kwh)", "sum", "kwh")
MOMENTS = (
    COUNT,
    SUM,
    Measure("mean", "avg(kwh)", "avg", "kwh"),
    Measure("variance", "var_samp(kwh)", "varSamp", KWH),
)
# These are the smallest of ClickHouse's states that kept our bounds on this data: see journal/peers.md.
ABOUT_METERS = Measure(
    "meters", "approx_count_distinct(meter_id)", "uniqCombined", "meter_id", "(15)", False, adds=True
)
QUANTILES = Measure(
    "p99",
    "approx_quantile(kwh, 0.5) AS p50, approx_quantile(kwh, 0.99)",
    "quantilesDD",
    KWH,
    "(0.015, 0.5, 0.99)",
    False,
)
FINE_QUANTILES = replace(QUANTILES, parameters="(0.005, 0.5, 0.99)")
EXACT_QUANTILES = replace(
    QUANTILES, function="quantilesExact", argument="toUInt32(kwh * 1000)", parameters="(0.5, 0.99)"
)
METERS = Measure("meters", "count(DISTINCT meter_id)", "uniqExact", "meter_id", adds=True)
# An exact aggregate may stand for an estimate where it is cheaper.
SUBSTITUTES = (
    {},
    {ABOUT_METERS: replace(METERS, is_exact=False), METERS: replace(METERS, function="groupBitmap")},
    {ABOUT_METERS: replace(METERS, is_exact=False), FINE_QUANTILES: EXACT_QUANTILES},
)

READINGS = Table(
    "readings",
    "meter_id UInt32, district LowCardinality(String), feeder UInt32, tariff LowCardinality(String), ts DateTime, kwh Decimal(12, 3)",
    order="district, ts, meter_id",
    rollup_keys=("district", "hour"),
    rollup_measures=(*MOMENTS, ABOUT_METERS, QUANTILES),
    buckets={"hour": ("date_trunc('hour', ts)", "toStartOfHour(ts)")},
)


class Readings:
    """Both clusters, loaded."""

    def __init__(self, ours, theirs, options, phases):
        self.ours = ours
        self.theirs = theirs
        self.hour = datetime.now(UTC).replace(minute=0, second=0, microsecond=0)
        self.is_packed = options.variant == "plain"
        self.options = [
            "--scale",
            options.scale,
            "--variant",
            options.variant,
            "--seed",
            "1",
            "--seconds",
            "3",
        ]
        self.report = ours.bench(*self.options, "--phases", phases)

        partitions = {}
        for batch in ours.batches(READINGS.name):
            partitions.setdefault(batch["partition"], []).append(batch)
        theirs.start_shards(len(partitions))
        with ProcessPoolExecutor() as pool:
            list(pool.map(copy, itertools.cycle(ours.gateways), partitions.values(), theirs.shards))
        # A query about one district goes only to the shards that hold it.
        self.holders = {}
        for shard in theirs.shards:
            for (district,) in shard.rows("SELECT DISTINCT district FROM peer.readings_rollup"):
                self.holders.setdefault(district, []).append(shard)
        subsets = {"everywhere": theirs.shards, **self.holders}
        theirs.start_initiator(subsets)
        READINGS.distribute(theirs.initiator, subsets)
        rows = self.report["history"]["rows"]
        print(
            f"{rows:,} readings, {options.variant}; ClickHouse {theirs.version()} with {len(partitions)} shards"
        )

    def query(self, keys, measures, hours, **rest):
        return Query(READINGS, keys, measures, f"{self.hour - timedelta(hours=hours - 1):%F %T}", **rest)

    def q1(self, district):
        return self.query(
            ("hour",), READINGS.rollup_measures, 24, filter=f"district = '{district}'", subset=district
        )

    def queries(self):
        ad_hoc = "tariff = 'solar' AND kwh > CAST('0.2' AS DECIMAL(12,3))"
        return {
            "Q1": self.q1("d10"),
            "Q1h": self.q1("d00"),
            "Q2": self.query(("district",), READINGS.rollup_measures, 1),
            "Q3": self.query(("district", "hour"), READINGS.rollup_measures, 24),
            "Q4": self.query(("district", "hour"), MOMENTS, 24),
            "Q5": self.query(
                ("district",), (*MOMENTS, ABOUT_METERS, FINE_QUANTILES), 6, filter=ad_hoc, is_aligned=False
            ),
            "Q6": self.query(("meter_id",), (SUM,), 24, top=100),
            # With a sketch for each of 50,000 feeders, ClickHouse takes minutes.
            "Q7": self.query(("feeder",), (*MOMENTS, ABOUT_METERS, EXACT_QUANTILES), 24),
            "Q8": self.query(("district",), (METERS,), 24),
        }

    def by_hand(self, query):
        """The ways to rewrite a query for those who trust that no meter ever moves to another shard."""
        if not self.is_packed:
            return []
        if query.keys in (("meter_id",), ("feeder",)) or len(self.holders.get(query.subset, ())) == 1:
            return [query.theirs_finished_on_shards()]
        ways = [query.theirs_with_counts_added()]
        whole = tuple(district for district, shards in self.holders.items() if len(shards) == 1)
        if "district" in query.keys and len(whole) > 1:
            ways.append(query.theirs_with_counts_added(f"district IN {whole}"))
        return ways


def copy(gateway, batches, shard):
    READINGS.create_on(shard)

    def fetch(batch):
        body = gateway.request("GET", batch_path(READINGS.name, batch["producer"], batch["seq"]))
        return pyarrow.ipc.open_stream(body).read_all()

    for first in range(0, len(batches), BATCHES_AN_INSERT):
        with ThreadPoolExecutor(FETCHES_AT_ONCE) as pool:
            rows = pyarrow.concat_tables(pool.map(fetch, batches[first:][:BATCHES_AN_INSERT]))
        shard.sql("INSERT INTO peer.readings FORMAT ArrowStream", arrow_stream(rows))
    for table in ("readings", "readings_rollup"):
        shard.sql(f"OPTIMIZE TABLE peer.{table} FINAL")


def cost(meter, background, ask, repeats):
    """The usage of the asking that took the median CPU, less what the cluster uses anyway."""
    costs = []
    for _ in range(repeats):
        time.sleep(PAUSE_SECONDS)
        used, seconds = meter.during(ask)
        costs.append(used - background * seconds)
    return sorted(costs, key=lambda it: it.cpu_seconds)[len(costs) // 2]


def first_askings(ours, theirs, options):
    """CPU and bytes of Q1 to Q8 at rest, with no cache."""
    readings = Readings(ours, theirs, options, "idle")
    our_background = ours.meter.settle()
    their_background = theirs.meter.settle()
    serials = itertools.count(1)

    def best(query, answer, ways):
        """The least CPU and the fewest bytes that any of the ways takes."""
        if not ways:
            return None, None

        def their_cost(sql, repeats, **settings):
            return cost(theirs.meter, their_background, lambda: theirs.ask(sql, **settings), repeats)

        tries = {}
        for sql in ways:
            query.check(answer, theirs.ask(sql))
            tries[sql] = their_cost(sql, 1)
        fastest = min(ways, key=lambda sql: tries[sql].cpu_seconds)
        smallest = sorted(ways, key=lambda sql: tries[sql].bytes)[:2]
        compact = [their_cost(sql, 1, **COMPACT) for sql in smallest]
        return their_cost(fastest, options.repeats), min(compact, key=lambda it: it.bytes)

    columns = ("Tallyfold", "ClickHouse", "by hand")
    cells = (
        [f"{name}, ms" for name in columns] + ["ours over their best"] + [f"{name}, KB" for name in columns]
    )
    report.header("CPU and bytes of a query that no cache helps", "", *cells)
    for name, query in readings.queries().items():
        if options.only and name not in options.only:
            continue
        # Each gateway first opens its connections.
        answer, *_ = [ours.ask(query.ours()) for _ in ours.gateways]
        our = cost(
            ours.meter, our_background, lambda: ours.ask(query.ours_anew(next(serials))), options.repeats
        )
        forms = [
            replace(query, measures=tuple(them.get(it, it) for it in query.measures)) for them in SUBSTITUTES
        ]
        forms.append(replace(query, is_aligned=False))
        plain_cpu, plain_bytes = best(query, answer, [*dict.fromkeys(form.theirs() for form in forms)])
        hand_cpu, hand_bytes = best(
            query, answer, [*dict.fromkeys(sql for form in forms for sql in readings.by_hand(form))]
        )
        share = our.cpu_seconds / min(it.cpu_seconds for it in (plain_cpu, hand_cpu) if it)
        cpu = map(report.milliseconds, (our, plain_cpu, hand_cpu))
        report.row(name, *cpu, f"{share:.2f}", *map(report.kilobytes, (our, plain_bytes, hand_bytes)))


def dashboards(ours, theirs, options):
    """The most queries a second of the dashboard mix, at rest."""
    readings = Readings(ours, theirs, options, "peak-queries")
    uncached = ours.bench(*readings.options, "--phases", "peak-queries", "--no-cache", "--table", "uncached")
    report.header(
        "The dashboard mix at its peak, with no limit on latency", "", "queries/s", "clients", "KB a query"
    )
    for name, run in (("Tallyfold", readings.report), ("Tallyfold with `--no-cache`", uncached)):
        step = max(run["phases"], key=lambda it: it["queries_per_s"])
        kilobytes = step["usage"]["bytes_per_s"] / step["queries_per_s"] / 1e3
        report.row(name, *map(report.figure, (step["queries_per_s"], step["clients"], kilobytes)))

    # The shares are the benchmark's, and Q1's district is drawn by its share of the rows.
    districts, sizes = zip(*ours.ask("SELECT district, count(*) FROM readings GROUP BY 1"))
    named = readings.queries()
    mix = [*map(readings.q1, random.choices(districts, sizes, k=550))]
    mix += [named["Q2"]] * 300 + [named["Q3"]] * 40 + [named["Q4"]] * 100
    random.shuffle(mix)
    ways = {"ClickHouse": [query.theirs() for query in mix]}
    if readings.is_packed:
        ways["ClickHouse, by hand"] = [readings.by_hand(query)[0] for query in mix]
    for name, texts in ways.items():
        report.row(name, *map(report.figure, max(saturate(theirs, texts, clients) for clients in (8, 20))))


def saturate(theirs, texts, clients):
    """Queries a second, the clients, and KB a query, while each client asks again at once."""
    turns = itertools.count()
    end = time.monotonic() + LOAD_SECONDS

    def client(_):
        while time.monotonic() < end:
            # The native format spares the client, which shares the cores, from parsing.
            sql = f"{texts[next(turns) % len(texts)]} FORMAT Native"
            theirs.initiator.sql(sql, **FRUGAL, network_compression_method="zstd")

    with ThreadPoolExecutor(clients) as pool:
        used, seconds = theirs.meter.during(lambda: list(pool.map(client, range(clients))))
    answered = next(turns)
    return answered / seconds, clients, used.bytes / answered / 1e3
