"""P14, P17: while a few meters move to other collectors and readings are corrected, cached groups stay exact and their quantiles keep their bounds.

Most of a district then lies in one partition, so finished groups are opened one by one.
"""
# Nightly: it takes longer than a few seconds.
import concurrent.futures
import random

import duckdb
import numpy as np
import pyarrow as pa
from _pairs import SEED, answer_to, hours_ago

from lab import Cluster, case, demand

COLLECTORS, METERS_EACH, ROUNDS = 18, 400, 14
KEYS = ["district", "district, ts", "feeder", "meter", "ts", "district, meter % 2"]
EXACT = ["count(*), sum(wh)", "min(wh), max(wh), count(DISTINCT meter)", "sum(wh), percentile_disc(0.5) WITHIN GROUP (ORDER BY wh), count(DISTINCT feeder)"]
SUREST_BOUND = 0.02


def walk(c, table, key, has_view):
    chance, batches, oracle = random.Random(f"{SEED}/{table}"), {}, duckdb.connect(config={"threads": 1})
    c.sql(f"CREATE TABLE {table} (meter BIGINT, district INT, feeder INT, ts TIMESTAMP, wh INT{key}) WITH (time_column = 'ts', cluster_by = 'district')")
    if has_view:
        c.sql(f"CREATE MATERIALIZED VIEW {table}_view AS SELECT district, ts, count(*), sum(wh), approx_quantile(wh, 0.5) FROM {table} GROUP BY 1, 2")
    collector_of = {meter: meter // METERS_EACH for meter in range(COLLECTORS * METERS_EACH)}

    def save(producer, meters, hour, most_wh):
        """Districts and hours differ in their values, so that a quantile of the wrong rows shows."""
        rows = [(meter, meter // 800, meter // 20, hours_ago(99 - hour), meter // 800 * 300 + hour * 100 + chance.randrange(most_wh)) for meter in meters]
        c.save(table, producer, len(batches), "meter,district,feeder,ts,wh\n" + "".join(",".join(map(str, row)) + "\n" for row in rows))
        batches[producer, len(batches)] = rows

    def check(keys, measures, rest, node, fraction=None):
        sql = f"SELECT concat_ws(' ', {keys.replace('ts', 'extract(epoch FROM ts)::BIGINT')}), {{}} FROM {table} {rest} GROUP BY {keys}"
        got = {name: list(map(int, values)) for name, *values in answer_to(c, sql.format(measures), node)["rows"]}
        due = {name: values for name, *values in oracle.execute(sql.format("list(wh), count(*)" if fraction else measures)).fetchall()}
        demand(got.keys() == due.keys(), f"{sql} has other groups: {got.keys() ^ due.keys()}")
        for name, values in got.items():
            if fraction:
                all_wh = np.array(due[name][0])
                low, high = (all_wh < values[0]).mean(), (all_wh <= values[0]).mean()
                demand(low - SUREST_BOUND <= fraction <= high + SUREST_BOUND and values[1] == len(all_wh), f"{sql.format(measures)} gave {name} the rank {low:.3f}, of {values[1]} rows")
            else:
                demand(values == due[name], f"{sql.format(measures)} gave {name} {values} for {due[name]}")

    for hour in range(ROUNDS):
        collector_of |= {meter: chance.randrange(COLLECTORS) for meter in chance.sample(list(collector_of), chance.choice([0, 2, 30]) * (hour > 0))}
        for collector in range(COLLECTORS):
            save(f"c{collector}", [meter for meter, own in collector_of.items() if own == collector], hour, 2000)
        save("desk", chance.sample(list(collector_of), chance.choice([1, 5, 150])), chance.randint(0, hour), 20_000)
        if chance.random() < 0.3:
            producer, seq = chance.choice(list(batches))
            c.insist("DELETE", f"/v1/tables/{table}/batches/{producer}/{seq}")
            batches[producer, seq] = []
        rows = [row for rows in batches.values() for row in rows]
        rows = {(row[0], row[3]): row for row in rows}.values() if key else rows
        oracle.register(table, pa.table(list(map(list, zip(*rows))), names=["meter", "district", "feeder", "ts", "wh"]))
        for nth, keys in enumerate(KEYS):
            for rest in "", f"WHERE ts >= '{hours_ago(102 - hour)}'", f"WHERE district = {hour % 9}":
                node = chance.choice(["n0", "n0", "n1"])
                check(keys, EXACT[(nth + len(table)) % len(EXACT)], rest, node)
                for fraction in [0.9, chance.choice([0.1, 0.3, 0.5, 0.7])] * (keys != "meter"):
                    check(keys, f"approx_quantile(wh, {fraction}), count(*)", rest, node, fraction)


@case
def _():
    with Cluster(9) as c, concurrent.futures.ThreadPoolExecutor() as pool:
        list(pool.map(walk, [c] * 4, ["t", "tt", "ttt", "tttt"], ["", ", PRIMARY KEY (meter, ts)"] * 2, [False, False, True, True]))
