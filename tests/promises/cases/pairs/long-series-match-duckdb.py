"""P13, P18, P19: windows, sorts and joins of many rows to many agree with DuckDB, over long series with late, repeated, corrected and deleted rows."""
# Nightly: it takes longer than a few seconds.
import collections
import os
import random
import time

import duckdb
import numpy as np
import pyarrow as pa
from _pairs import SEED

from lab import Cluster, case, demand

METERS, TICKS, SECONDS = 2400, 128, int(os.environ.get("SECONDS_OF_QUERIES", 40))
chance, rng = random.Random(SEED), np.random.default_rng(SEED)


def one_of(*choices):
    return chance.choice(choices)


def fill(c, oracle, table, key):
    c.sql(f"CREATE TABLE {table} (meter BIGINT, name TEXT, ts TIMESTAMP, hour BIGINT, wh BIGINT, flag TEXT, volt DOUBLE PRECISION{key}) WITH (time_column = 'ts')")
    batches = []

    def save(producer, meters, ticks, share):
        meter, tick = (grid.ravel() for grid in np.meshgrid(meters, ticks))
        kept = rng.random(len(meter)) < share
        meter, tick = meter[kept], tick[kept]
        batches.append(rows := pa.table({
            "meter": pa.array(meter - 9, mask=(meter == 77) & (not key)), "name": np.char.add("m", (meter // 2).astype(str)), "ts": pa.array(tick * 900 * 10**6, pa.timestamp("us")),
            "hour": tick // 4, "wh": pa.array(rng.integers(-5, meter % 900 + 1), mask=(rng.random(len(meter)) < 0.05) & (meter < 600)),
            "flag": pa.array(["ok", "", None, "estimated"]).take(rng.choice(4, len(meter), p=[0.85, 0.05, 0.05, 0.05])), "volt": rng.integers(-2, 40, len(meter)) / 4}))
        with pa.ipc.new_stream(sink := pa.BufferOutputStream(), rows.schema) as stream:
            stream.write_table(rows)
        c.insist("PUT", f"/v1/tables/{table}/batches/{producer}/{len(batches)}", sink.getvalue().to_pybytes(), content_type="application/vnd.apache.arrow.stream")

    for tick in sorted(range(0, TICKS, 8), key=lambda tick: tick + one_of(0, 0, 0, 40)):
        for first in range(0, METERS, 600):
            save(f"p{first}", np.arange(first, first + 600), np.arange(tick, tick + 8), one_of(1, 1, 0.9))
        save(f"desk{tick}", rng.choice(METERS, 20), rng.choice(TICKS, 3), 1)
    everything = pa.concat_tables(batches)
    oracle.register("everything", everything.append_column("nth", pa.array(range(len(everything)))))
    oracle.execute(f"CREATE TABLE {table} AS SELECT * EXCLUDE nth FROM everything" + " QUALIFY nth = max(nth) OVER (PARTITION BY meter, ts)" * bool(key))
    for run in c.sql, oracle.execute:
        run(f"DELETE FROM {table} WHERE meter % 50 = 3 AND ts < '1970-01-01 09:00'")


def condition(table):
    return one_of("true", "true", f"{table}.wh > {one_of(0, 100, 850)}", f"{table}.meter % 3 = 1", f"{table}.ts >= '1970-01-01 {chance.randrange(24):02}:10'", f"{table}.flag = 'ok'",
                  f"{table}.wh IS NULL", f"{table}.name LIKE 'm1%'")


def direction():
    return one_of("ASC NULLS LAST", "ASC NULLS LAST", "DESC NULLS FIRST", "DESC NULLS LAST", "ASC NULLS FIRST")


def total_order(*first):
    return ", ".join(f"{column} {direction()}" for column in (*first, *(column for column in ("meter", "ts", "wh", "flag", "volt") if column not in first)))


def window():
    call = one_of("lag(wh)", "lead(wh, 3)", "lag(wh, 200, 7)", "row_number()", "rank()", "ntile(5)", "lag(length(flag))", "first_value(wh)", "sum(wh)", "max(wh)", "count(flag)")
    frame = one_of("", "ROWS BETWEEN 3 PRECEDING AND 1 FOLLOWING") * call.startswith(("sum", "max", "count"))
    over = f"PARTITION BY {one_of('meter', 'meter', 'name', 'meter, hour', 'meter % 1000', 'flag, meter')} ORDER BY {total_order(one_of('ts', 'ts', 'wh', 'volt'))} {frame}"
    return (f"SELECT count(*), count(x), sum(x * (hour + meter % 7) * (wh % 5 + 1)) FROM (SELECT *, {call} OVER ({over}) AS x FROM {one_of('a', 'b')} t WHERE {condition('t')}) AS w "
            f"WHERE {one_of('true', 'true', 'x <= 3', 'meter % 2 = 0')}")


def sort():
    table, first = f"{one_of('a', 'b')} t WHERE {condition('t')}", one_of("meter", "meter", "name", "wh", "flag", "ts")
    return "SELECT " + one_of(f"meter, hour, wh, flag FROM {table} ORDER BY {total_order(first)} LIMIT {one_of(0, 1, 100, 20_000)} OFFSET {one_of(0, 0, 90_000)}",
                              f"meter, hour, wh + 1, name FROM {table} AND meter % 20 = 1 ORDER BY {total_order(first)}",
                              f"DISTINCT ON ({first}) meter, hour, wh FROM {table} ORDER BY {total_order(first)}")


def groups():
    keys = one_of("meter", "name", "flag", "meter % 3", "hour", "meter % 100, flag")
    measures = chance.sample(["count(DISTINCT flag)", "min(flag)", "max(name)", "count(DISTINCT wh)", "sum(wh) FILTER (WHERE volt > 6)", "max(wh) FILTER (WHERE flag = '')",
                              "percentile_disc(0.5) WITHIN GROUP (ORDER BY wh)", "percentile_disc(0.25) WITHIN GROUP (ORDER BY volt)", "count(DISTINCT name)"], 3)
    return f"SELECT {keys}, {', '.join(measures)} FROM {one_of('a', 'b')} t WHERE {condition('t')} GROUP BY {keys} ORDER BY {keys}"


def join():
    on = one_of("y.meter = x.meter AND y.hour = x.hour", "y.name = x.name AND y.ts = x.ts", "y.meter = x.meter + 1 AND y.hour = x.hour") + one_of("", "", " AND y.wh > x.wh", " AND x.flag = 'ok'")
    joined = f"{one_of('a', 'b')} x {one_of('', 'LEFT', 'RIGHT', 'FULL')} JOIN {one_of('a', 'b')} y ON {on}"
    joined += one_of("", "", "", " LEFT JOIN a z ON z.meter = y.meter AND z.ts = y.ts", " JOIN (VALUES (0), (1), (1)) AS v (n) ON n = y.wh % 3")
    joined += f" WHERE {one_of(condition('x'), condition('y'), 'x.wh + y.wh < 300', '(y.meter IS NULL OR x.wh = 5)')}"
    return "SELECT " + one_of(f"count(*), count(x.wh), sum(y.wh), count(DISTINCT y.meter) FROM {joined}",
                              f"{one_of('x.meter', 'y.flag', 'y.meter', 'x.hour')}, count(*), sum(x.wh), max(y.wh) FROM {joined} GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT {one_of(5, 5000)}",
                              f"x.wh, y.wh, x.meter FROM {joined} ORDER BY 1 {direction()}, 2 {direction()}, 3 LIMIT 50",
                              f"sum(n * wh) FROM (SELECT x.wh, rank() OVER (PARTITION BY x.meter ORDER BY y.wh) AS n FROM {joined}) AS w WHERE n <= {one_of(1, 1000)}",
                              f"DISTINCT ON (x.meter) x.meter, x.hour, y.wh FROM {joined} ORDER BY x.meter, x.ts DESC NULLS LAST, y.wh")


@case
def _():
    oracle, outcomes = duckdb.connect(config={"threads": 1}), collections.Counter()
    with Cluster(6, memory_bytes=256 << 20, epoch_batches=8) as c:
        fill(c, oracle, "a", ", PRIMARY KEY (meter, ts)")
        fill(c, oracle, "b", "")
        deadline = time.monotonic() + SECONDS
        while time.monotonic() < deadline:
            kind = one_of(window, sort, groups, join)
            status, answer = c.ask(sql := kind(), one_of("n0", "n1"))
            outcomes[kind.__name__, "" if status == 200 else str(answer)[:110]] += 1
            if status == 200:
                got, due = ([list(map(str, row)) for row in rows] for rows in (answer["rows"], oracle.execute(sql).fetchall()))
                demand(got == due, f"{sql} gave {len(got)} rows for {len(due)}, and first {next(((a, b) for a, b in zip(got, due) if a != b), None)}")
            else:
                demand(status in (429, 503) or kind == join and status and answer["error"]["code"] in ("unsupported", "too_large"), f"{sql} gave {answer}")
        print(*sorted(outcomes.items()), sep="\n")
        assert any(c.data("n0").glob("shards/*/*.segment")), "no rows have reached a segment"
        demand(not c.panics(), c.panics()[:1])
