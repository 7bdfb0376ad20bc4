"""Two tables of readings, and questions about every meter in them, as each engine spells them."""

from collections.abc import Iterator
from dataclasses import dataclass

import numpy
import pyarrow

COLLECTOR_METERS = 2000
# In January Zurich is an hour ahead, and the night's price ends at 05:00 of these times.
START_S = int(numpy.datetime64("2019-01-14T03:00", "s").astype(int))
TARIFFS = pyarrow.array(["standard", "night", "solar", "business", "social"])
DISTRICTS = pyarrow.array([f"d{number:03}" for number in range(1000)])
READINGS = """meter_id BIGINT NOT NULL, district TEXT NOT NULL, feeder INT, tariff TEXT,
    ts TIMESTAMP NOT NULL, kwh DECIMAL(12,3)"""
CUSTOMERS = "meter_id BIGINT NOT NULL, name TEXT, plan TEXT"
PRICES = "plan TEXT, from_hour INT, to_hour INT, price DECIMAL(6,4)"
PRICE_LIST = "('flat', 0, 24, 0.25), ('night', 0, 6, 0.10), ('night', 6, 22, 0.30), ('night', 22, 24, 0.10)"

STATS = "count(*), sum(kwh), avg(kwh), var_samp(kwh)"
WORDS = {
    "tallyfold": {
        "local": "(ts AT TIME ZONE 'Europe/Zurich')",
        "quarter": "date_bin('15 minutes', ts, TIMESTAMP '2000-01-01')",
        "stats": f"{STATS}, approx_count_distinct(meter_id), approx_quantile(kwh, 0.5), approx_quantile(kwh, 0.99)",
        "arg_max": "arg_max",
        "seconds": "ts - since > interval '20 seconds'",
    },
    # It is spared the time zone, which costs it far more than the rest. Its estimate cannot keep 2%.
    "duckdb": {
        "local": "(ts + interval '1 hour')",
        "quarter": "time_bucket(interval '15 minutes', ts)",
        "stats": f"{STATS}, count(DISTINCT meter_id), approx_quantile(kwh, [0.5, 0.99])",
        "arg_max": "arg_max",
        "seconds": "ts - since > interval '20 seconds'",
    },
    "clickhouse": {
        "local": "toTimeZone(ts, 'Europe/Zurich')",
        "quarter": "toStartOfFifteenMinutes(ts)",
        "stats": "count(*), sum(kwh), avg(kwh), varSamp(toFloat64(kwh)), uniqCombined(16)(meter_id), "
        "quantilesDD(0.005, 0.5, 0.99)(toFloat64(kwh))",
        "arg_max": "argMax",
        "seconds": "ts - since > 20",
    },
}
DAY = "extract(hour FROM {local}) BETWEEN 6 AND 21"
FIRST_HOUR = "ts < '2019-01-14 04:00:00'"
STEPS = f"""(SELECT meter_id, ts, lag(ts, 1, NULL) OVER earlier AS since, kwh - lag(kwh, 1, NULL) OVER earlier AS step
    FROM readings WHERE {FIRST_HOUR} WINDOW earlier AS (PARTITION BY meter_id ORDER BY ts)) AS steps"""


@dataclass(frozen=True)
class Query:
    text: str
    # The share of the table's rows that it reads.
    share: float = 1
    # How many of its first columns all engines must agree on, unless all. The others are estimates, or ties.
    agreed_columns: int | None = None
    peers_text: str | None = None

    def on(self, engine: str) -> str:
        text = self.text if engine == "tallyfold" else self.peers_text or self.text
        return text.format(**WORDS[engine])


BY_BAND = Query(f"SELECT meter_id, {{local}}::date, {DAY}, sum(kwh) FROM readings GROUP BY 1, 2, 3")
BILL = Query("""SELECT c.name, sum(r.kwh), sum(r.kwh * p.price) FROM readings r
    JOIN customers c ON c.meter_id = r.meter_id JOIN prices p ON p.plan = c.plan
    AND extract(hour FROM {local}) >= p.from_hour AND extract(hour FROM {local}) < p.to_hour GROUP BY 1""")
LAST = Query(
    "SELECT DISTINCT ON (meter_id) meter_id, ts, kwh FROM readings ORDER BY meter_id, ts DESC",
    peers_text="SELECT meter_id, max(ts), {arg_max}(kwh, ts) FROM readings GROUP BY 1",
)


@dataclass(frozen=True)
class Suite:
    meters: int
    district_collectors: int
    readings: int
    step_s: int
    late_share: float
    nodes: int
    memory_bytes: int
    queries: dict[str, Query]


def dense(size: float) -> Suite:
    """One partition at its true density: four hours, with a reading every 20 s."""
    queries = {
        "Q5": Query(
            "SELECT district, {stats} FROM readings WHERE tariff = 'night' AND kwh > 0.2 GROUP BY 1", agreed_columns=5
        ),
        "stats": Query("SELECT tariff, {stats} FROM readings GROUP BY 1", agreed_columns=5),
        "bands": BY_BAND,
        "time of use": Query(
            f"""SELECT meter_id, sum(kwh) FILTER (WHERE {DAY}), sum(kwh) FILTER (WHERE NOT {DAY})
            FROM readings GROUP BY 1"""
        ),
        "bill": BILL,
        "quarter hours": Query("SELECT meter_id, {quarter}, sum(kwh) FROM readings GROUP BY 1, 2"),
        "last readings": LAST,
        "peaks": Query("SELECT meter_id, max(kwh), {arg_max}(ts, kwh) FROM readings GROUP BY 1", agreed_columns=2),
        "steps": Query(f"SELECT meter_id, sum(step) FILTER (WHERE step >= 0) FROM {STEPS} GROUP BY 1", 1 / 4),
        "gaps": Query(f"SELECT meter_id, since, ts FROM {STEPS} WHERE {{seconds}}", 1 / 4),
        "export": Query("SELECT * FROM readings WHERE ts < '2019-01-14 03:09:40'", 29 / 720),
    }
    return Suite(int(200_000 * size), 50, 720, 20, 0.05, 3, 4 << 30, queries)


def many(size: float) -> Suite:
    """Two days of a great many meters, with twelve readings each, on up to eight partitions."""
    partitions = max(2, round(8 * size))
    meters = int(4_000_000 * size)
    # At any size, each partition has ten meters of each of these groups.
    groups = meters // partitions // 10
    queries = {
        "top 100": Query("SELECT meter_id, sum(kwh) AS kwh_sum FROM readings GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 100"),
        "sums": Query("SELECT meter_id, sum(kwh) FROM readings GROUP BY 1"),
        "bands": BY_BAND,
        "last readings": LAST,
        "bill": BILL,
        "sketches": Query(
            f"SELECT meter_id % {groups}, {{stats}} FROM readings GROUP BY 1", agreed_columns=5
        ),
    }
    return Suite(meters, 4, 12, 4 * 3600, 0, 3 * partitions, 3 << 29, queries)


SUITES = {"dense": dense, "many": many}


def thousandths(values: numpy.ndarray) -> pyarrow.Array:
    wide = numpy.column_stack([values, numpy.zeros_like(values)])
    return pyarrow.Array.from_buffers(pyarrow.decimal128(12, 3), len(values), [None, pyarrow.py_buffer(wide)])


def batches(suite: Suite, collector: int) -> Iterator[pyarrow.Table]:
    """One collector's batches, in the order in which they arrive. One reading in fifty is missing."""
    random = numpy.random.default_rng(collector)
    meters = numpy.arange(COLLECTOR_METERS) + collector * COLLECTOR_METERS
    tariffs = random.choice(len(TARIFFS), COLLECTOR_METERS, p=[0.5, 0.2, 0.15, 0.1, 0.05])
    levels = random.lognormal(5, 0.7, COLLECTOR_METERS)
    is_late = random.random(suite.readings) < suite.late_share
    delays = is_late * random.uniform(1, 48, suite.readings) * 3600 / suite.step_s
    for turn in numpy.argsort(numpy.arange(suite.readings) + delays):
        sent = numpy.flatnonzero(random.random(COLLECTOR_METERS) >= 0.02)
        watt_hours = levels[sent] * random.lognormal(0, 0.5, len(sent)) * (random.random(len(sent)) >= 0.03)
        yield pyarrow.table(
            {
                "meter_id": meters[sent],
                "district": DISTRICTS.take(numpy.full(len(sent), collector // suite.district_collectors)),
                "feeder": (meters[sent] // 800).astype(numpy.int32),
                "tariff": TARIFFS.take(tariffs[sent]),
                "ts": numpy.full(len(sent), START_S + turn * suite.step_s, "datetime64[s]").astype("datetime64[us]"),
                "kwh": thousandths(watt_hours.astype(numpy.int64)),
            }
        )


def customers(suite: Suite) -> pyarrow.Table:
    meters = numpy.arange(suite.meters)
    names = [f"customer {meter * 7919 % 10**8:08}" for meter in range(suite.meters)]
    plans = pyarrow.array(["flat", "night"]).take(numpy.random.default_rng(0).integers(2, size=suite.meters))
    return pyarrow.table({"meter_id": meters, "name": names, "plan": plans})
