"""A day's settlement of 1.5 million meters runs with default memory, in each way of joining what was in force.

Arguments: [--meters N] [--hours N] [--nodes N] [WORD]. Each answer is checked, and WORD picks statements by their labels."""
import argparse
import concurrent.futures
import time

import numpy as np
import pyarrow as pa
from lab import Cluster, case, demand

parser = argparse.ArgumentParser()
parser.add_argument("--meters", type=int, default=1_500_000)
parser.add_argument("--hours", type=int, default=8)
parser.add_argument("--nodes", type=int, default=6)
parser.add_argument("word", nargs="?", default="")
args = parser.parse_args()

EACH, HOUR, FIRST = 25_000, 3600 * 10**6, 497_000
IN_FORCE = "p.meter = r.meter AND r.ts >= p.valid_from AND (p.valid_to IS NULL OR r.ts < p.valid_to)"
STEPS = "(SELECT meter, ts, total - lag(total) OVER (PARTITION BY meter ORDER BY ts) AS wh FROM readings) r"
NEAREST = "ASOF JOIN periods p MATCH_CONDITION (r.ts >= p.valid_from) ON p.meter = r.meter"


def times(hours, mask=None):
    return pa.array((FIRST + hours) * HOUR, pa.timestamp("us"), mask=mask)


def save(c, table, producer, seq, **columns):
    rows = pa.table(columns)
    with pa.ipc.new_stream(sink := pa.BufferOutputStream(), rows.schema) as stream:
        stream.write_table(rows)
    c.insist("PUT", f"/v1/tables/{table}/batches/{producer}/{seq}", sink.getvalue().to_pybytes(), content_type="application/vnd.apache.arrow.stream", seconds=300)


def fill(c, first):
    """Each meter has three charges, and changes its supplier once."""
    meters, seq = np.arange(first, min(first + EACH, args.meters)), first // EACH
    meter, hour = (it.ravel() for it in np.meshgrid(meters, np.arange(args.hours)))
    save(c, "readings", f"c{seq}", 0, meter=meter, ts=times(hour), wh=meter % 100, total=meter % 100 * hour)
    meter, nth = (it.ravel() for it in np.meshgrid(meters, np.arange(2)))
    change = meter * 7 % args.hours
    save(c, "periods", f"crm{seq % 4}", seq, meter=meter, valid_from=times(np.where(nth, change, -9999)), valid_to=times(change, nth == 1), kind=(meter + nth) % 5)
    meter, nth = (it.ravel() for it in np.meshgrid(meters, np.arange(3)))
    save(c, "links", f"crm{seq % 4}", seq, meter=meter, valid_from=times(-1 - meter % 999), valid_to=times(meter, meter >= 0), kind=nth)


def by_supplier(first_hour):
    meter = np.arange(args.meters)
    before = np.maximum(meter * 7 % args.hours - first_hour, 0)
    sums = sum(np.bincount((meter + nth) % 5, meter % 100 * hours) for nth, hours in enumerate([before, args.hours - first_hour - before]))
    return [[kind, int(it)] for kind, it in enumerate(sums)]


def settle(c, label, source, due):
    if args.word not in label:
        return
    for _ in range(2):
        began = time.monotonic()
        answer = c.call("POST", "/v1/query", {"sql": f"SELECT p.kind, sum(r.wh) FROM {source} GROUP BY 1 ORDER BY 1", "cache": False, "timeout_ms": 300_000}, timeout=300)[1]
        demand([[kind, int(it)] for kind, it in answer.get("rows", [])] == due, f"{label}: {answer}")
        print(f"{label}: {time.monotonic() - began:.2f} s, {answer['stats']['bytes_moved']:,} bytes")


@case
def _():
    with Cluster(args.nodes, memory_bytes=4 << 30) as c:
        c.sql("CREATE TABLE readings (meter BIGINT, ts TIMESTAMP, wh BIGINT, total BIGINT, PRIMARY KEY (meter, ts)) WITH (time_column = 'ts')")
        for table in "periods", "links":
            c.sql(f"CREATE TABLE {table} (meter BIGINT, valid_from TIMESTAMP, valid_to TIMESTAMP, kind BIGINT)")
        with concurrent.futures.ThreadPoolExecutor(3) as pool:
            list(pool.map(lambda first: fill(c, first), range(0, args.meters, EACH)))
        hourly = int((np.arange(args.meters) % 100).sum())
        settle(c, "one charge", f"readings r JOIN links p ON {IN_FORCE} AND p.kind = 0", [[0, hourly * args.hours]])
        settle(c, "three charges", f"readings r JOIN links p ON {IN_FORCE}", [[kind, hourly * args.hours] for kind in range(3)])
        settle(c, "three charges by equality", "readings r JOIN links p USING (meter)", [[kind, hourly * args.hours] for kind in range(3)])
        settle(c, "periods", f"readings r JOIN periods p ON {IN_FORCE}", by_supplier(0))
        settle(c, "periods by ASOF", f"readings r {NEAREST}", by_supplier(0))
        settle(c, "steps and periods", f"{STEPS} JOIN periods p ON {IN_FORCE}", by_supplier(1))
        settle(c, "steps and ASOF", f"{STEPS} {NEAREST}", by_supplier(1))
        settle(c, "steps and three charges", f"{STEPS} JOIN links p ON {IN_FORCE}", [[kind, hourly * (args.hours - 1)] for kind in range(3)])
        c.sql("INSERT INTO periods VALUES (77, '2000-01-01', NULL, 9)")
        settle(c, "periods with one overlap", f"readings r JOIN periods p ON {IN_FORCE}", [*by_supplier(0), [9, 77 * args.hours]])
