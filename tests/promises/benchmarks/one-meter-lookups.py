"""One meter's history, with an id of 14 digits and no district named, takes at most 1 KB between nodes and 1 ms of CPU.

Arguments: [--nodes N] [--meters N] [--hours N] [--lookups N] [--keyed] [--live BATCHES_A_SECOND]. Each answer is checked."""
import argparse
import concurrent.futures
import contextlib
import itertools
import pathlib
import re
import threading
import time

import numpy as np
import pyarrow as pa
from lab import Cluster, case, demand

parser = argparse.ArgumentParser()
for name, default in ("nodes", 24), ("meters", 100_000), ("hours", 48), ("lookups", 2_000), ("live", 0):
    parser.add_argument(f"--{name}", type=int, default=default)
parser.add_argument("--keyed", action="store_true")
args = parser.parse_args()

EACH, CLIENTS, FIRST_HOUR = 500, 8, int(time.time()) // 3600 - args.hours - 1
rng = np.random.default_rng()
ids = rng.permutation(np.unique(rng.integers(10**13, 10**14, args.meters + 99)))[: args.meters]
producers = args.meters // EACH
UNTIL = time.strftime("%F %T", time.gmtime((FIRST_HOUR + args.hours) * 3600))
QUERIES = {
    "sums by hour": f"SELECT date_trunc('hour', ts), sum(wh) FROM r WHERE meter = %s AND ts < '{UNTIL}' GROUP BY 1 ORDER BY 1",
    "rows": f"SELECT ts, wh FROM r WHERE meter = %s AND ts < '{UNTIL}' ORDER BY ts",
}


def wh(meter, second):
    return (meter // 7 + second // 1800 * 37) % 1_000


def save(c, producer, seq, seconds):
    meter, second = (it.ravel() for it in np.meshgrid(ids[producer * EACH:][:EACH], seconds))
    rows = pa.table({"meter": meter, "district": [f"d{producer % 50}"] * len(meter), "ts": pa.array(second * 10**6, pa.timestamp("us")), "wh": wh(meter, second)})
    with pa.ipc.new_stream(sink := pa.BufferOutputStream(), rows.schema) as stream:
        stream.write_table(rows)
    c.insist("PUT", f"/v1/tables/r/batches/p{producer}/{seq}", sink.getvalue().to_pybytes(), node=f"n{producer % 3}", content_type="application/vnd.apache.arrow.stream")


def used(c):
    """Seconds of CPU of all nodes and their sandboxes, and the bytes that nodes have sent each other."""
    ours, ticks = {node["pid"] for node in c.nodes.values()}, 0
    for folder in pathlib.Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            stat = (folder / "stat").read_text().rsplit(")", 1)[1].split()
            ticks += sum(map(int, stat[11:15])) if {int(folder.name), int(stat[1])} & ours else 0
    metrics = "".join(str(c.call("GET", "/metrics", node=node)[1]).replace("\\n", "\n") for node in c.nodes)
    payload, segments = (sum(map(float, re.findall(rf"^tallyfold_peer_kernel_sent_{it}_total\S* (\S+)", metrics, re.M))) for it in ("bytes", "segments"))
    return np.array([ticks / 100, payload + 52 * segments])


def look_up(c, name, is_prepared, meters):
    with c.pg() as connection:
        for meter in map(int, meters):
            rows = connection.execute(QUERIES[name], [meter], prepare=True) if is_prepared else connection.execute(QUERIES[name] % meter)
            right = wh(meter, (FIRST_HOUR * 2 + np.arange(args.hours * 2)) * 1800)
            right = right if name == "rows" else right.reshape(-1, 2).sum(axis=1)
            demand([row[1] for row in rows] == right.tolist(), f"the {name} of meter {meter} are wrong")


@case
def _():
    with Cluster(args.nodes) as c, concurrent.futures.ThreadPoolExecutor(CLIENTS) as pool:
        key = ", PRIMARY KEY (meter, ts)" if args.keyed else ""
        c.sql(f"CREATE TABLE r (meter BIGINT, district TEXT, ts TIMESTAMP, wh BIGINT{key}) WITH (time_column = 'ts', cluster_by = 'district')")
        for hour in range(0, args.hours, 6):
            seconds = (FIRST_HOUR * 2 + np.arange(hour * 2, min(hour + 6, args.hours) * 2)) * 1800
            list(pool.map(lambda producer: save(c, producer, hour, seconds), range(producers)))
        is_over = threading.Event()

        def report():
            for seq in itertools.count(args.hours):
                if not args.live or is_over.wait(1 / args.live):
                    return
                save(c, seq % producers, seq, np.array([int(time.time())]))

        def ask(name, is_prepared, count):
            list(pool.map(lambda meters: look_up(c, name, is_prepared, meters), np.array_split(rng.choice(ids, count), CLIENTS)))

        threading.Thread(target=report, daemon=True).start()
        ask("rows", False, 200)
        time.sleep(15)
        before = used(c)
        time.sleep(5)
        besides = (used(c) - before) / 5
        worst = np.zeros(2)
        for name, is_prepared in itertools.product(QUERIES, (False, True)):
            began, before = time.monotonic(), used(c)
            ask(name, is_prepared, args.lookups)
            cpu_s, sent = each = (used(c) - before - besides * (elapsed := time.monotonic() - began)) / args.lookups
            print(f"{name}{', prepared' * is_prepared}: {cpu_s * 1e3:.2f} ms of CPU, {sent:.0f} B, {args.lookups / elapsed:.0f} a second")
            worst = np.maximum(worst, each)
        is_over.set()
        demand(worst[0] <= 1e-3 and worst[1] <= 1_000, f"a lookup takes {worst[0] * 1e3:.2f} ms and {worst[1]:.0f} B")
