"""Three tables of 40,000 meters, and the queries of them.

Only tables of this size and regularity are coded as deltas, packed in full tiles, shuffled, and joined where they lie.
A batch's rows follow from its description, and a large answer is recorded as a digest.
"""
import datetime
import hashlib

import numpy as np
import pyarrow as pa
import pyarrow.compute as compute

from .rows import NULL, SECOND, typed

METERS = 40_000
FIRST_TIME = 1_699_999_200 * SECOND
TICK = 900 * SECOND
FIRST_TICKS = 4     # The first is the throng's, and the others are saved at once.
LEAVERS_ONE_IN = 100
MOST_LINES = 300
READING = "meter BIGINT NOT NULL, ts TIMESTAMP NOT NULL, district TEXT, feeder INT, kwh DECIMAL(12,3), register BIGINT, volt DOUBLE PRECISION"
SPARES = [f"spare_{n}" for n in range(40)]  # They stay NULL. A join that reads them takes its tables to be too large to travel.
SPARE_COLUMNS = ", ".join(f"{spare} DECIMAL(30,0)" for spare in SPARES)
PLACED = "WITH (time_column = 'ts', cluster_by = 'district')"
BY_HOUR = "SELECT district, date_trunc('hour', ts) AS hour, count(*), sum(kwh), min(kwh), max(kwh), count(DISTINCT meter) AS meters FROM metered GROUP BY 1, 2"
TABLES = ("planned", "metered", "customers")
WITHOUT_KEYS = [f"CREATE TABLE IF NOT EXISTS planned ({READING}, {SPARE_COLUMNS}) {PLACED}"]
WITH_KEYS = [f"CREATE TABLE IF NOT EXISTS metered ({READING}, {SPARE_COLUMNS}, PRIMARY KEY (meter, ts)) {PLACED}",
             f"CREATE TABLE IF NOT EXISTS customers (meter BIGINT PRIMARY KEY, name TEXT, plan INT, {SPARE_COLUMNS})",
             f"CREATE MATERIALIZED VIEW IF NOT EXISTS metered_view AS {BY_HOUR}"]
PURGES = ["DROP MATERIALIZED VIEW IF EXISTS metered_view", *(f"DROP TABLE IF EXISTS {table} PURGE" for table in TABLES)]

# In these, {r}, {p} and {c} are conditions that always hold, and read the spare columns of that table.
DASHBOARDS = {
    "a total": "SELECT count(*), sum(kwh), sum(register) FROM metered WHERE kwh <> 0.007",
    "hours from a view": BY_HOUR,
    "the top meters": "SELECT meter, sum(kwh) FROM metered WHERE kwh IS NOT NULL GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20",
    "busy feeders": "SELECT feeder, sum(kwh), max(volt), count(DISTINCT meter) FROM metered GROUP BY 1 HAVING sum(kwh) > 150",
    "medians": "SELECT district, percentile_disc(0.5) WITHIN GROUP (ORDER BY kwh), count(DISTINCT meter) FROM metered GROUP BY 1",
    "estimates": "SELECT district, approx_count_distinct(meter), approx_quantile(kwh, 0.9) FROM metered GROUP BY 1",
    "plans": "SELECT plan, count(*), sum(kwh) FROM metered r LEFT JOIN customers c USING (meter) WHERE {c} GROUP BY 1",
    "planned hours": "SELECT date_trunc('hour', ts), count(kwh), sum(kwh), min(volt) FROM planned GROUP BY 1",
}
SCANS = {
    "every meter": "SELECT meter, count(*), sum(kwh), min(volt), max(register), count(DISTINCT kwh) FROM {table} r WHERE {window} GROUP BY 1",
    "every reading's group": "SELECT count(*), sum(n * n), sum(total * (meter % 101)) FROM "
                             "(SELECT meter, register, count(*) AS n, sum(kwh) AS total FROM {table} r WHERE {window} GROUP BY 1, 2) AS g",
    "times of use": "SELECT feeder, sum(CASE WHEN extract(minute FROM ts) < 30 THEN kwh * 3 ELSE kwh END), count(*) FILTER (WHERE kwh > {kwh}) FROM {table} r WHERE {window} GROUP BY 1",
    "last readings": "SELECT DISTINCT ON (meter) meter, ts, kwh FROM {table} r WHERE {window} AND feeder % 8 = {digit} ORDER BY meter, ts DESC",
    "last registers": "SELECT meter, max(ts), arg_max(register, ts) FROM {table} r WHERE {window} AND feeder % 8 = {digit} GROUP BY 1",
    "steps": "SELECT count(step), sum(step * (meter % 101)), min(step) FROM "
             "(SELECT meter, register - lag(register) OVER (PARTITION BY meter ORDER BY ts) AS step FROM {table} r WHERE {window}) AS s",
    "the largest readings": "SELECT meter, ts, kwh FROM {table} r WHERE {window} AND kwh > {kwh} ORDER BY kwh DESC, meter, ts LIMIT 50",
    "an export": "SELECT meter, ts, district, feeder, kwh, register, volt FROM {table} r WHERE {window} AND feeder % 32 = {digit}",
    "a bill": "SELECT name, sum(kwh * plan) FROM metered r JOIN customers c USING (meter) WHERE {window} AND {c} AND feeder % 8 <> {digit} GROUP BY 1",
    "silent customers": "SELECT plan, count(*) FROM customers c WHERE NOT EXISTS (SELECT 1 FROM metered r WHERE r.meter = c.meter AND {window}) GROUP BY 1",
    "readings with plans": "SELECT r.district, count(*), count(p.meter), sum(r.kwh - p.kwh) FROM metered r {join} planned p ON p.meter = r.meter AND p.ts = r.ts WHERE {r} AND {p} GROUP BY 1",
}
LOOKUPS = {
    "a meter's rows": "SELECT ts, district, kwh, register, volt FROM {table} r WHERE meter = {meter}",
    "a meter's window": "SELECT ts, kwh FROM {table} r WHERE meter = {meter} AND {window} ORDER BY ts",
    "a meter's last row": "SELECT ts, kwh FROM {table} r WHERE meter = {meter} ORDER BY ts DESC LIMIT 1",
    "a meter's total": "SELECT count(*), sum(kwh), max(ts) FROM {table} r WHERE meter = {meter} AND kwh < {kwh}",
    "two meters": "SELECT meter, count(*), sum(kwh) FROM {table} r WHERE meter IN ({meter}, {other_meter}) GROUP BY 1",
    "a meter's name": "SELECT name, sum(kwh) FROM metered r JOIN customers c USING (meter) WHERE r.meter = {meter} GROUP BY 1",
}
CENSUSES = {
    "a census": "SELECT district, feeder, count(*), count(kwh), sum(kwh * (meter % 101)), sum(register), sum((volt * 10)::BIGINT), min(ts), max(ts) FROM {table} r GROUP BY 1, 2",
    "every customer": "SELECT meter, name, plan FROM customers",
}
QUERIES = DASHBOARDS | SCANS | LOOKUPS | CENSUSES


def id_of(nth):
    return 10**13 + nth * 7919


def sql_of(query, reads_spares=True, **blanks):
    """A query has a `name`, and whichever of a `table`, `ticks`, `meters`, a `kwh`, a `digit` and a `join` that needs."""
    spares = {alias: f"coalesce({', '.join(f'{alias}.{spare}' for spare in SPARES)}) IS NULL" if reads_spares else "true" for alias in "rpc"}
    window = " AND ".join(f"r.ts {sign} '{typed('ts', FIRST_TIME + tick * TICK)}'" for sign, tick in zip((">=", "<"), query.get("ticks", [])))
    meters = dict(zip(("meter", "other_meter"), map(id_of, query.get("meters", []))))
    return QUERIES[query["name"]].format(**query | spares | meters | {"window": window} | blanks)


def tables_of(query):
    return [table for table in TABLES if f" {table}" in sql_of(query, reads_spares=False)]


def mixed(*numbers):
    """A hash of 62 bits."""
    x = np.zeros(1, np.uint64)
    for number in (*numbers, 0):
        x = (x ^ x >> np.uint64(29) ^ np.asarray(number).astype(np.uint64)) * np.uint64(0xBF58476D1CE4E5B9) + np.uint64(1)
    return (x >> np.uint64(2)).astype(np.int64)


def columns_of(batch):
    """A batch has one in `one_in` of the readings in a range of `meters` and one of `ticks`. Its `order` is by time, by meter, or none."""
    tag = batch["seq"]
    nth, tick = (grid.ravel() for grid in np.meshgrid(np.arange(*batch["meters"]), np.arange(*batch["ticks"]), indexing="ij" if batch["order"] == "meter" else "xy"))
    places = np.argsort(mixed(tag, nth, tick))[:-(-len(nth) // batch["one_in"])]
    places = np.sort(places) if batch["order"] else places
    nth, tick = nth[places], tick[places]
    habit, noise = mixed(nth) >> 8, mixed(nth, tick, tag) >> 8
    if batch["table"] == "customers":
        return {"nth": nth, "key": nth, "meter": id_of(nth), "name": noise % 10**6, "plan": noise % 5}
    level = habit % 700 + 1
    kwh = np.select([noise % 997 == 0, noise % 499 == 0, habit % 13 == 0, habit % 11 == 0, habit % 17 == 0],
                    [NULL, noise % 10**8, 0, noise % level * 10, noise % level - level // 2], level + noise % level)
    is_punctual = nth < METERS * 3 // 4
    return {"nth": nth, "key": tick * METERS + nth, "meter": id_of(nth), "ts": FIRST_TIME + tick * TICK + np.where(is_punctual, 0, mixed(nth, tick) % 5000 * 1000),
            "district": np.full(len(nth), batch["district"]), "feeder": nth // 50, "kwh": kwh,
            "register": habit % 10**9 + tick * 2 * level + noise % level, "volt": 2250 + habit % 80 + noise % 7}


def arrow_of(columns):
    def array_of(name, numbers):
        match name:
            case "ts":
                return pa.array(numbers, pa.timestamp("us"))
            case "district" | "name":
                return compute.binary_join_element_wise(name[0], pa.array(numbers).cast(pa.string()), "")
            case "kwh":
                return pa.array(numbers, mask=numbers == NULL).cast(pa.decimal128(19, 0)).view(pa.decimal128(12, 3))
            case "volt":
                return pa.array(numbers / 10)
        return pa.array(numbers, pa.int32() if name in ("feeder", "plan") else pa.int64())
    return pa.table({name: array_of(name, numbers) for name, numbers in columns.items() if name not in ("nth", "key")})


def lines_of(rows):
    """An answer in a form that can be compared: its sorted lines, of which all but the first few are digested."""
    lines = sorted(" ".join(map(str, row)) for row in rows)
    if len(lines) > MOST_LINES:
        lines[3:] = [f"{len(lines) - 3} more, with the digest {hashlib.sha256(repr(lines).encode()).hexdigest()[:16]}"]
    return lines


def naive(time):
    return (datetime.datetime.fromisoformat(time) if isinstance(time, str) else time).replace(tzinfo=None)
