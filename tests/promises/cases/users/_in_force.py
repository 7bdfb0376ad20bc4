"""Readings, what is in force for them, and a cluster to hold them. Python computes each expected result, without any SQL."""
import bisect
import collections
import datetime as dt
import decimal
import functools
import itertools
import math
import os
import random
import re
import subprocess
import zoneinfo

import duckdb
import pyarrow

from lab import BINARY, Broken, Cluster

CONTROL = bool(os.environ.get("CONTROL"))
UTC, ZURICH, D = dt.timezone.utc, zoneinfo.ZoneInfo("Europe/Zurich"), decimal.Decimal
QUARTER, HOUR, DAY = dt.timedelta(minutes=15), dt.timedelta(hours=1), dt.timedelta(days=1)
SEED = int(os.environ.get("SEED", 1))


def plain(value):
    """Times as instants, and numbers of every type as floats, but for long ids."""
    if isinstance(value, str) and re.fullmatch(r"\d{4}-\d\d-\d\dT.*Z", value):
        value = dt.datetime.fromisoformat(value)
    if isinstance(value, dt.datetime):
        return value.astimezone(UTC).isoformat()
    if isinstance(value, dt.date):
        return value.isoformat()
    if isinstance(value, (int, D)) and not isinstance(value, bool) or isinstance(value, str) and re.fullmatch(r"-?\d+(\.\d+)?", value):
        return float(value) if abs(float(value)) < 2**53 else int(D(value))
    return value


def same(given, expected):
    """Compares rows in any order."""
    def ordered(rows):
        return sorted(([plain(value) for value in row] for row in rows), key=lambda row: [(v is None, round(v, 6) if isinstance(v, float) else v) for v in row])
    assert expected, "a task must expect some rows"
    for ours, right in itertools.zip_longest(ordered(given), ordered(expected), fillvalue=[]):
        if len(ours) != len(right) or not all(a == b or isinstance(a, float) and isinstance(b, float) and math.isclose(a, b, rel_tol=1e-11, abs_tol=1e-9) for a, b in zip(ours, right)):
            raise Broken(f"{len(given)} rows for {len(expected)}, with {ours} where {right} is right")


def ask(c, sql, **options):
    status, answer = c.ask(sql, **options)
    if status != 200:
        raise Broken(f"{status} {answer['error']['message'] if isinstance(answer, dict) else answer}")
    return answer


def fill(c, table, rows, producer="p"):
    """Saves named tuples as batches."""
    spelled = functools.cache(lambda value: "" if value is None else str(value))
    for at in range(0, len(rows), 50_000):
        c.save(table, producer, at, "\n".join([",".join(rows[0]._fields), *(",".join(map(spelled, row)) for row in rows[at:at + 50_000]), ""]))


def totals(pairs):
    """A row for each key, with the sum of its values."""
    sums = collections.defaultdict(int)
    for key, value in pairs:
        sums[key] += value
    return [(*key, value) for key, value in sums.items()]


def local_day(ts):
    return ts.astimezone(ZURICH).date()


# Readings, and what is in force for them

Reading = collections.namedtuple("Reading", "meter_id district ts kwh total")
Period = collections.namedtuple("Period", "meter_id valid_from valid_to supplier tariff")
Link = collections.namedtuple("Link", "meter_id charge valid_from valid_to price")
Price = collections.namedtuple("Price", "tariff valid_from price")
COLUMNS = {
    "readings": "meter_id BIGINT, district TEXT, ts TIMESTAMPTZ, kwh DECIMAL(12,3), total DECIMAL(12,3), PRIMARY KEY (meter_id, ts)",
    "periods": "meter_id BIGINT, valid_from TIMESTAMPTZ, valid_to TIMESTAMPTZ, supplier TEXT, tariff TEXT",
    "links": "meter_id BIGINT, charge TEXT, valid_from TIMESTAMPTZ, valid_to TIMESTAMPTZ, price DECIMAL(8,5)",
    "prices": "tariff TEXT, valid_from TIMESTAMPTZ, price DECIMAL(8,5)",
}
# Midnight in Zurich. The next day has 25 hours.
START = dt.datetime(2026, 10, 23, 22, tzinfo=UTC)
LONG_AGO = dt.datetime(2020, 1, 1, tzinfo=UTC)
IN_FORCE = "p.meter_id = r.meter_id AND r.ts >= p.valid_from AND (p.valid_to IS NULL OR r.ts < p.valid_to)"
LOCAL_DAY = "(r.ts AT TIME ZONE 'Europe/Zurich')::date"


@functools.cache
def readings(meters):
    """Two local days of quarter hours. Each meter has two gaps, and its register rolls over at 100,000."""
    chance, rows = random.Random(SEED), []
    for meter in range(meters):
        register, gaps = 99_950_000 + chance.randrange(50_000), [(chance.randrange(190), chance.randint(1, 14)) for _ in range(2)]
        for quarter in range(196):
            wh = chance.randrange(900)
            register += wh
            if not any(first <= quarter < first + length for first, length in gaps):
                rows.append(Reading(meter, f"d{meter * 8 // meters}", START + quarter * QUARTER, D(wh).scaleb(-3), D(register % 100_000_000).scaleb(-3)))
    return rows


def periods(meters):
    """Each meter changes its supplier and its tariff once, at a full hour of those days."""
    return [Period(meter, *span, f"s{(meter + n) % 5}", f"t{(meter + n) % 3}") for meter in range(meters) for change in [START + (meter * 7 + SEED) % 49 * HOUR]
            for n, span in enumerate([(LONG_AGO, change), (change, None)])]


def by(field, rows):
    groups = collections.defaultdict(list)
    for row in rows:
        groups[getattr(row, field)].append(row)
    return groups


def pairs(rows, spans):
    """Each reading with each of its meter's spans that is in force."""
    spans = by("meter_id", spans)
    return ((r, p) for r in rows for p in spans[r.meter_id] if p.valid_from <= r.ts and (p.valid_to is None or r.ts < p.valid_to))


def newest(rows, ts, find=bisect.bisect_right):
    """Of rows in the order of `valid_from`, the last that has begun."""
    at = find(rows, ts, key=lambda row: row.valid_from)
    return rows[at - 1] if at else None


class Database:
    """`with Database(readings=rows) as db`: six small nodes with those tables, or DuckDB for the control."""

    def __init__(self, **tables):
        self.tables = tables

    def __enter__(self):
        if CONTROL:
            self.duck = duckdb.connect()
            self.duck.execute("SET TimeZone = 'UTC'")
        else:
            self.c = Cluster(6, memory_bytes=256 << 20).__enter__()
        for name, rows in self.tables.items():
            if CONTROL:
                self.duck.register("given", pyarrow.table(dict(zip(rows[0]._fields, zip(*rows)))))
                self.duck.execute(f"CREATE TABLE {name} ({COLUMNS[name].split(', PRIMARY')[0]}); INSERT INTO {name} SELECT * FROM given")
            elif name == "readings":
                self.c.sql(f"CREATE TABLE readings ({COLUMNS[name]}) WITH (time_column = 'ts', cluster_by = 'district')")
                for district, own in by("district", rows).items():
                    fill(self.c, name, own, district)
            else:
                self.c.sql(f"CREATE TABLE {name} ({COLUMNS[name]})")
                fill(self.c, name, rows)
        return self

    def __exit__(self, *_):
        if not CONTROL:
            self.c.__exit__(None)

    def rows(self, sql, control=None, most_bytes=None, **options):
        """`control` says the same in DuckDB's SQL, where that differs by more than the spelling of ASOF."""
        if CONTROL:
            return self.duck.execute(re.sub(r"ASOF JOIN (\w+ \w+) MATCH_CONDITION (\(.*?\)) ON", r"ASOF LEFT JOIN \1 ON \2 AND", control or sql)).fetchall()
        answer = ask(self.c, sql, **options)
        if most_bytes and answer["stats"]["bytes_moved"] > most_bytes:
            raise Broken(f"it moved {answer['stats']['bytes_moved']:,} bytes, and {most_bytes:,} would do")
        return answer["rows"]


def charges(meters):
    return [Link(meter, charge, LONG_AGO, None, price) for meter in range(meters) for charge, price in CHARGES[meter % 5]]


CHARGES = [[(charge, D(1000 * n + 37 * kind).scaleb(-5)) for n, charge in enumerate(["grid", "system", "tax"], 1)] for kind in range(5)]
BY_CHARGE = f"SELECT p.charge, sum(r.kwh * p.price) FROM readings r JOIN links p ON {IN_FORCE} GROUP BY 1"


def verify(c, sql):
    """The exit code of `tallyfold verify`, and all that it printed."""
    done = subprocess.run([BINARY, "verify", "--url", f"http://{c.nodes['n0']['http']}", sql], capture_output=True, text=True)
    return done.returncode, done.stdout + done.stderr
