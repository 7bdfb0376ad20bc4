"""Times analysts' queries on Tallyfold, DuckDB and ClickHouse, and compares every answer with DuckDB's.

All get the cores that this script has, so choose them with taskset. TALLYFOLD names the binary, which is
otherwise the release build. The same readings, of 100,000 meters for three days of quarter hours, reach four
tables of a cluster of six nodes:

  collector  has no key and only the final values, in a batch for each collector and quarter hour.
  keyed      has PRIMARY KEY (meter_id, ts), and 2% of its rows come as estimates that are corrected within a day.
  topic      has the keyed rows as two partitions of a Kafka topic give them: 2,000 a batch, in no order.
  loaded     has the keyed rows from `tallyfold load`, of daily files sorted by meter and a file of corrections.

The peers hold only the final rows: DuckDB in memory, and ClickHouse sorted by meter and time. No result is cached.
Tallyfold's CPU is that of all nodes and sandboxes, less what they use at rest. A ratio is to the better peer, by the
medians of the askings after the first. The script exits with 1 if an answer is wrong or refused.
"""

import argparse
import contextlib
import json
import math
import os
import re
import resource
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import NamedTuple, TypeVar

import chdb.session
import duckdb
import pyarrow
import pyarrow.ipc
import report
import tallyfold
from analyst_queries import QUERIES, Query
from analyst_tables import (
    DAY_3,
    FEEDS,
    KEY,
    READINGS,
    TABLES,
    create,
    fill,
    open_clickhouse,
    open_duckdb,
)
from beside_duckdb import ARROW, ask
from usage import CORES, cpu_seconds

T = TypeVar("T")
Rows = pyarrow.Table | Path
NODES, MEMORY_BYTES = 6, 2560 << 20
# The nodes are at rest once they have used fewer cores than this for so many seconds.
RESTING_CORES, RESTING_SECONDS = 0.25, 6


class Cost(NamedTuple):
    cpu: float
    elapsed: float

    def __str__(self) -> str:
        return f"{report.figure(1e3 * self.cpu)} ({report.figure(1e3 * self.elapsed)})"


class Ours:
    """Asks the cluster, and measures what that costs it."""

    def __init__(self, cluster: tallyfold.Cluster) -> None:
        self.cluster, self.idle_cores = cluster, 0.0
        self.postgres = json.loads((cluster.folder / "cluster.json").read_text())["nodes"][0]["pg"]

    def psql(self, command: str, output: Path = Path(os.devnull)) -> Path:
        commands = ["SET statement_timeout = '300s'", "SET cache = off", command]
        flags = [flag for it in commands for flag in ("-c", it)]
        words = ["psql", f"postgresql://{self.postgres}", "-Xq", "--csv", "-v", "ON_ERROR_STOP=1", "-o", output, *flags]
        done = subprocess.run(words, capture_output=True, text=True)
        if done.returncode:
            raise RuntimeError(done.stderr.strip())
        return output

    def seconds(self) -> float:
        return sum(map(cpu_seconds, self.cluster.meter.pids))

    def come_to_rest(self) -> None:
        """Waits until flushes and merges have ended, and notes how many cores the nodes then use."""
        rates: list[float] = []
        while len(rates) < RESTING_SECONDS or max(rates) > RESTING_CORES:
            before = self.seconds()
            time.sleep(1)
            rates = [*rates, self.seconds() - before][-RESTING_SECONDS:]
        self.idle_cores = min(rates)

    def cost(self, work: Callable[[], T], aftermath: Callable[[], None] | None = None) -> tuple[T, Cost]:
        """The CPU includes what the nodes do just after the work, or until its aftermath is over."""
        cpu, began = self.seconds(), time.perf_counter()
        result, elapsed = work(), time.perf_counter() - began
        aftermath() if aftermath else time.sleep(min(elapsed, 0.1))
        idle = self.idle_cores * (time.perf_counter() - began)
        return result, Cost(max(self.seconds() - cpu - idle, 1e-4), elapsed)


def own_cost(work: Callable[[], T]) -> tuple[T, Cost]:
    cpu, began = time.process_time(), time.perf_counter()
    return work(), Cost(time.process_time() - cpu, time.perf_counter() - began)


def repeated(measure: Callable[[], tuple[T, Cost]], repeats: int) -> tuple[list[T], Cost, Cost]:
    """The first and the last result, the first cost, and the median of the others unless it is very slow."""
    result, first = measure()
    if first.elapsed > 5 or repeats == 0:
        return [result], first, first
    costs = []
    for _ in range(repeats if first.elapsed > 0.05 else 3 * repeats):
        last, cost = measure()
        costs.append(cost)
    return [result, last], first, Cost(*map(statistics.median, zip(*costs, strict=True)))


class Expected:
    """Numbers that are equal for the rows of a query in any order, apart from the rounding of doubles."""

    def __init__(self, duck: duckdb.DuckDBPyConnection, sql: str, rows: pyarrow.Table) -> None:
        self.duck, self.rows = duck, len(rows)
        self.types = {f"c{at}": str(it) for at, it in enumerate(duck.sql(sql).types)}
        self.digest = self.digest_of(rows)

    def digest_of(self, rows: Rows) -> tuple:
        if isinstance(rows, Path):
            source = f"read_csv('{rows}', header = true, columns = {self.types})"
        else:
            naive = [it.cast(pyarrow.timestamp("us")) if pyarrow.types.is_timestamp(it.type) else it for it in rows.columns]
            source = "answer"
            self.duck.register(source, pyarrow.table(naive, list(self.types)))
        exact = "hash(" + ", ".join(["0", *(f"{name}::{it}" for name, it in self.types.items() if it != "DOUBLE")]) + ")"
        doubles = [f"sum({name}::DOUBLE * (1 + {exact} % 1000))" for name, it in self.types.items() if it == "DOUBLE"]
        return self.duck.sql(f"SELECT {', '.join(['count(*)', f'sum(hash({exact}))', *doubles])} FROM {source}").fetchall()[0]

    def is_met_by(self, rows: Rows) -> bool:
        found, due = self.digest_of(rows), self.digest
        return found[:2] == due[:2] and all(math.isclose(a, b, rel_tol=1e-9) for a, b in zip(found[2:], due[2:], strict=True))


class Run:
    def __init__(self, ours: Ours, duck: duckdb.DuckDBPyConnection, folder: Path, options: argparse.Namespace) -> None:
        self.ours, self.duck, self.folder, self.options = ours, duck, folder, options
        # By the kind of query and the table, the costs over those of the better peer.
        self.ratios: dict[str, dict[str, list[Cost]]] = defaultdict(lambda: defaultdict(list))
        self.faults: list[str] = []

    def check(self, label: str, expected: Expected, answers: Iterable[Rows]) -> None:
        self.faults += [] if all(map(expected.is_met_by, answers)) else [f"{label} is wrong"]

    def compare(self, name: str, query: Query, house: chdb.session.Session) -> None:
        def on_duckdb() -> pyarrow.Table:
            return self.duck.sql(query.on("duckdb")).to_arrow_table()

        def on_clickhouse() -> int:
            return len(pyarrow.ipc.open_stream(house.query(query.on("clickhouse"), "ArrowStream").bytes()).read_all())

        (rows, *_), _, by_duckdb = repeated(lambda: own_cost(on_duckdb), self.options.repeats)
        expected = Expected(self.duck, query.on("duckdb"), rows)
        (count, *_), _, by_clickhouse = repeated(lambda: own_cost(on_clickhouse), self.options.repeats)
        self.faults += [] if count == expected.rows else [f"{name} has other rows on ClickHouse"]
        for feed in self.options.feeds if "{r}" in query.sql else ["other"]:
            label = f"{name}, {feed}".removesuffix(", other")
            try:
                answers, first, cost = self.ask(query.on("tallyfold", feed))
            except RuntimeError as error:
                self.faults.append(f"{label} is refused: {error}")
                continue
            self.check(label, expected, answers)
            ratio = Cost(*(own / min(peers) for own, *peers in zip(cost, by_duckdb, by_clickhouse, strict=True)))
            self.ratios[query.kind][feed].append(ratio)
            report.row(label, f"{expected.rows:,}", *map(str, [first, cost, by_duckdb, by_clickhouse]), mean([ratio]))

    def ask(self, sql: str) -> tuple[list[Rows], Cost, Cost]:
        def answer() -> Rows:
            if self.options.postgres:
                return self.ours.psql(sql, self.folder / "answer.csv")
            return ask(self.ours.cluster, sql, ARROW)

        return repeated(lambda: self.ours.cost(answer), self.options.repeats)

    def time_files(self) -> None:
        """Exports and loads one day's readings. A load's CPU is that of three copies and of the client."""
        ours, duck, cluster = self.ours, self.duck, self.ours.cluster
        day, keyed_day = (f"SELECT * FROM {table} WHERE ts >= {DAY_3}" for table in ("readings", "keyed"))
        csv, parquet, export, database = (self.folder / it for it in ("day.csv", "day.parquet", "answer.csv", "peer.db"))
        expected = Expected(duck, day, duck.sql(day).to_arrow_table())

        def note(label: str, rows: Rows, *costs: Cost) -> None:
            self.check(label, expected, [rows])
            figures = [(1e9 * it.cpu / expected.rows, expected.rows / it.elapsed / 1e6) for it in costs]
            report.row(label, *(f"{report.figure(ns)}; {report.figure(rate)}" for ns, rate in figures))

        def load(way: str, source: Path) -> Cost:
            def work() -> object:
                return cluster.load("day", source) if way == "load" else ours.psql(f"\\copy day FROM '{source}' CSV HEADER")

            before = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
            _, cost = ours.cost(work, ours.come_to_rest)
            return Cost(cost.cpu + sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - before, cost.elapsed)

        def load_duckdb(source: Path) -> Cost:
            duck.execute(f"ATTACH '{database}' AS peer; CREATE TABLE peer.day ({READINGS})")
            _, cost = own_cost(lambda: duck.execute(f"COPY peer.day FROM '{source}'; CHECKPOINT peer"))
            duck.execute("DETACH peer")
            database.unlink()
            return cost

        report.header(f"{expected.rows:,} rows; ns of CPU a row; million rows a second", "", "Tallyfold", "DuckDB")
        _, peer = own_cost(lambda: duck.execute(f"COPY ({day}) TO '{csv}'"))
        duck.execute(f"COPY ({day}) TO '{parquet}'")
        request = json.dumps({"sql": keyed_day, "cache": False, "timeout_ms": 300_000})
        body, cost = ours.cost(lambda: cluster.gateway().request("POST", "/v1/query", request, {"accept": "text/csv"}))
        export.write_bytes(body)
        note("export as CSV over HTTP", export, cost, peer)
        note("export by COPY TO", *ours.cost(lambda: ours.psql(f"COPY ({keyed_day}) TO STDOUT (FORMAT csv, HEADER)", export)), peer)
        for way, source in [("load", parquet), ("load", csv), ("COPY", csv)]:
            peer = load_duckdb(source)
            for columns, label in [(READINGS, "no key"), (f"{READINGS}, {KEY}", "keyed")]:
                create(cluster, "day", columns, "ts")
                cost = load(way, source)
                note(f"{way} of {source.suffix[1:]}, {label}", ask(cluster, "SELECT * FROM day", ARROW), cost, peer)
                cluster.ask("DROP TABLE day PURGE")
        for file in (csv, parquet, export):
            file.unlink()

    def summarize(self) -> None:
        every = [ratio for kind in self.ratios.values() for feed in kind.values() for ratio in feed]
        if every:
            feeds = [feed for feed in [*FEEDS, "other"] if any(feed in kind for kind in self.ratios.values())]
            report.header("Geometric means of the ratio to the better peer: CPU (elapsed time)", "class", *feeds)
            for name, kind in self.ratios.items():
                report.row(name, *(mean(kind[feed]) if feed in kind else "" for feed in feeds))
            print(f"\nAll: {mean(every)}. The worst ratio of CPU is {max(it.cpu for it in every):.2f}.")
        print("\n".join(self.faults) or "Every answer is right.")


def mean(ratios: list[Cost]) -> str:
    cpu, elapsed = map(statistics.geometric_mean, zip(*ratios, strict=True))
    return f"{cpu:.2f} ({elapsed:.2f})"


def main() -> bool:
    parser = argparse.ArgumentParser("analysts", description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    names = [*QUERIES, *dict.fromkeys(query.kind for query in QUERIES.values())]
    parser.add_argument("--only", nargs="+", choices=names, metavar="NAME", help="queries, or classes such as windows")
    parser.add_argument("--feeds", nargs="+", choices=FEEDS, default=FEEDS)
    parser.add_argument("--parts", nargs="+", choices=["queries", "files"], default=["queries", "files"])
    parser.add_argument("--postgres", action="store_true", help="ask through psql, and not as Arrow over HTTP")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--keep", type=Path, metavar="FOLDER", help="keep all engines' rows here for the next run")
    parser.add_argument("--base-port", type=int, default=9000)
    options = parser.parse_args()

    # An exit, unlike the signal's own effect, stops the cluster on its way out.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    has_files = "files" in options.parts
    queries = {name: it for name, it in QUERIES.items() if not options.only or {name, it.kind} & set(options.only)}
    queries = queries if "queries" in options.parts else {}
    texts = " ".join(it.on("duckdb") for it in queries.values()) + " readings" * has_files
    tables = [table for table in TABLES if re.search(rf"\b{table}\b", texts)]
    with contextlib.ExitStack() as stack:
        folder = (options.keep or Path(stack.enter_context(tempfile.TemporaryDirectory()))).absolute()
        folder.mkdir(exist_ok=True)
        settings = f"--set=cores={CORES}", f"--set=memory_bytes={MEMORY_BYTES}"
        ours = Ours(stack.enter_context(tallyfold.running(folder / "tallyfold", NODES, options.base_port, *settings)))
        fill(ours.cluster, folder, tables, [it for it in FEEDS if it in options.feeds or it == "keyed" and has_files])
        run = Run(ours, open_duckdb(folder, tables), folder, options)
        house = stack.enter_context(contextlib.closing(open_clickhouse(folder, tables, run.duck)))
        ours.come_to_rest()
        if queries:
            columns = "rows", "Tallyfold at first", "Tallyfold", "DuckDB", "ClickHouse", "ratio to the better"
            report.header(f"{CORES} cores; ms of CPU (elapsed)", "query", *columns)
        for name, query in queries.items():
            run.compare(name, query, house)
        if has_files:
            run.time_files()
    run.summarize()
    return bool(run.faults)


if __name__ == "__main__":
    sys.exit(main())
