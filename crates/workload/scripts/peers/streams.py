"""Starts a cluster on this machine, fills it with readings, and measures queries whose rows are streamed.

Each answer is read as Arrow, and compared with DuckDB's. Memory is the most that one node and its
sandboxes had during the query. Last, a worker is killed in the middle of an export.
"""

import argparse
import http.client
import json
import os
import signal
import sys
import tempfile
import threading
import time
from pathlib import Path

import duckdb
import numpy
import pyarrow

import report
import tallyfold
from usage import children

PRODUCERS = 20
TICKS_PER_BATCH = 10
# In the second half of the time, one meter in so many reports through another producer.
ROAMING_ONE_IN = 100

BY_METER = "OVER (PARTITION BY meter_id ORDER BY ts)"
QUERIES = {
    "all rows": "SELECT * FROM readings",
    "in order": "SELECT * FROM readings ORDER BY ts, meter_id",
    "last readings": "SELECT DISTINCT ON (meter_id) * FROM readings ORDER BY meter_id, ts DESC",
    "three peaks": """SELECT meter_id, kwh FROM (
        SELECT meter_id, kwh, row_number() OVER (PARTITION BY meter_id ORDER BY kwh DESC) AS place
        FROM readings) r WHERE place <= 3""",
    "gaps": f"""SELECT meter_id, ts FROM (SELECT meter_id, ts, lag(ts) {BY_METER} AS before FROM readings) r
        WHERE ts > before + interval '15 minutes'""",
    "steps by district": f"""SELECT district, max(step), count(step) FROM (
        SELECT district, kwh - lag(kwh) {BY_METER} AS step FROM readings) r GROUP BY district""",
    "running sums": f"""SELECT meter_id, max(total) FROM (
        SELECT meter_id, sum(kwh) {BY_METER} AS total FROM readings) r GROUP BY meter_id""",
    "above own mean": """SELECT count(*) FROM (
        SELECT voltage, avg(voltage) OVER (PARTITION BY meter_id) AS mean FROM readings) r
        WHERE voltage > mean + 5.00013""",
}


def main():
    parser = argparse.ArgumentParser("streams", description=__doc__)
    parser.add_argument("--meters", type=int, default=50_000)
    parser.add_argument("--ticks", type=int, default=200, help="readings of each meter")
    parser.add_argument("--placement", choices=["packed", "scattered"], default="packed")
    parser.add_argument("--nodes", type=int, default=12)
    parser.add_argument("--dir", help="where the temporary folder is made")
    parser.add_argument("--base-port", type=int, default=9000)
    options = parser.parse_args()

    # An exit, unlike the signal's own effect, stops the cluster on its way out.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    with (
        tempfile.TemporaryDirectory(dir=options.dir) as folder,
        tallyfold.running(Path(folder) / "tallyfold", options.nodes, options.base_port) as cluster,
    ):
        truth = duckdb.connect()
        truth.register("readings", fill(cluster, options))
        cluster.meter.settle()
        title = f"{options.meters * options.ticks:,} readings, {options.placement}, {options.nodes} nodes"
        report.header(title, "query", "rows", "first rows, ms", "all, ms", "CPU, ms", "KB moved", "memory, MB")
        for name, sql in QUERIES.items():
            measure(cluster, truth, name, sql)
        measure(cluster, truth, "in order, a worker killed", QUERIES["in order"], lambda: kill_a_source(cluster))


def fill(cluster, options):
    cluster.ask(
        f"""CREATE TABLE readings (meter_id BIGINT, district TEXT, ts TIMESTAMP, kwh DECIMAL(12,3),
        voltage DOUBLE PRECISION) WITH (time_column = 'ts', placement = '{options.placement}')"""
    )
    random = numpy.random.default_rng(1)
    batches = []
    for seq, first_tick in enumerate(range(0, options.ticks, TICKS_PER_BATCH)):
        tick, meter = numpy.divmod(numpy.arange(TICKS_PER_BATCH * options.meters), options.meters)
        tick += first_tick
        has_roamed = (meter % ROAMING_ONE_IN == 0) & (tick >= options.ticks // 2)
        home = (meter * PRODUCERS // options.meters + has_roamed) % PRODUCERS
        is_kept = random.random(len(meter)) > 0.001
        thousandths = pyarrow.array(random.integers(2000, size=len(meter)) / 1000)
        rows = pyarrow.table(
            {
                "meter_id": meter,
                "district": pyarrow.array([f"district {n}" for n in range(40)]).take(meter * 40 // options.meters),
                "ts": pyarrow.array((1_798_761_600 + tick * 900) * 10**6, pyarrow.timestamp("us")),
                "kwh": thousandths.cast(pyarrow.decimal128(12, 3)),
                "voltage": random.normal(230, 2, len(meter)).round(1),
            }
        )
        for producer in range(PRODUCERS):
            batches.append(rows.filter(is_kept & (home == producer)))
            path = tallyfold.batch_path("readings", f"p{producer}", seq)
            cluster.gateway().request("PUT", path, tallyfold.arrow_stream(batches[-1]), tallyfold.ARROW)
    return pyarrow.concat_tables(batches)


def measure(cluster, truth, name, sql, after_first_rows=lambda: None):
    batches = []
    first_seconds = []

    def read():
        began = time.monotonic()
        connection = http.client.HTTPConnection("127.0.0.1", cluster.gateways[0].port)
        request = json.dumps({"sql": sql, "cache": False, "timeout_ms": 600_000})
        connection.request("POST", "/v1/query", request, {"accept": tallyfold.ARROW["content-type"]})
        reply = connection.getresponse()
        if reply.status != 200:
            sys.exit(f"{name}: {reply.read()}")
        for batch in pyarrow.ipc.open_stream(reply):
            if not batches:
                first_seconds.append(time.monotonic() - began)
                after_first_rows()
            batches.append(batch)

    with MemoryWatch(cluster.meter.pids) as memory:
        usage, seconds = cluster.meter.during(read)
    found = pyarrow.Table.from_batches(batches)
    check(truth, name, sql, found)
    times = map(report.figure, [found.num_rows, first_seconds[0] * 1e3, seconds * 1e3])
    costs = [report.milliseconds(usage), report.kilobytes(usage)] if "killed" not in name else ["", ""]
    report.row(name, *times, *costs, report.figure(memory.most_bytes / 1e6))


def check(truth, name, sql, found):
    expected = truth.sql(sql).to_arrow_table().rename_columns(found.column_names).cast(found.schema)
    if "ORDER BY" not in sql.rpartition("FROM")[2]:
        order = [(column, "ascending") for column in found.column_names]
        found = found.sort_by(order)
        expected = expected.sort_by(order)
    if not found.equals(expected):
        sys.exit(f"{name}: the answer differs from DuckDB's")


def kill_a_source(cluster):
    """Kills a worker in the site of the first gateway, which prefers its own site's replicas."""
    nodes = json.loads((cluster.folder / "cluster.json").read_text())["nodes"]
    near = [node for node in nodes if node["site"] == nodes[0]["site"] and node["roles"] == ["worker"]]
    os.kill(near[0]["pid"], signal.SIGKILL)


class MemoryWatch:
    def __init__(self, pids):
        self.pids = pids
        self.most_bytes = 0
        self.is_over = threading.Event()
        self.thread = threading.Thread(target=self.watch)

    def watch(self):
        while not self.is_over.wait(0.05):
            self.most_bytes = max(self.most_bytes, *map(resident_bytes, self.pids))

    def __enter__(self):
        self.thread.start()
        return self

    def __exit__(self, *_):
        self.is_over.set()
        self.thread.join()


def resident_bytes(pid):
    try:
        pages = int(Path(f"/proc/{pid}/statm").read_text().split()[1])
        return pages * os.sysconf("SC_PAGE_SIZE") + sum(map(resident_bytes, children(pid)))
    except OSError:
        return 0


if __name__ == "__main__":
    main()
