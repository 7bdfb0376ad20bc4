"""Gives Tallyfold, DuckDB and ClickHouse the same readings, and prints the CPU that each takes for
questions about every meter.

All get the cores that this script has, so choose them with taskset. TALLYFOLD names the binary, which is
otherwise the release build. Tallyfold's caches are off, and its CPU is that of all its nodes. Each peer
is one process: DuckDB has its table in memory, and ClickHouse has it sorted by meter and time. The
engines take turns. A run fails if an exact answer differs from DuckDB's.
"""

import argparse
import signal
import statistics
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import chdb.session
import duckdb
import meter_suites
import pyarrow
import pyarrow.parquet
import report
import tallyfold
from beside_duckdb import ARROW, ask, check
from meter_suites import (
    COLLECTOR_METERS,
    CUSTOMERS,
    PRICE_LIST,
    PRICES,
    READINGS,
    SUITES,
    Query,
    Suite,
)

CUSTOMERS_A_BATCH = 50_000


def main() -> None:
    parser = argparse.ArgumentParser("each-meter", description=__doc__)
    parser.add_argument("--suite", choices=SUITES, default="dense", help="141M rows of 200,000 meters, or 47M of 4M")
    parser.add_argument("--size", type=float, default=1, help="the share of those meters")
    parser.add_argument("--repeats", type=int, default=3, help="runs of which the median and the worst are given")
    parser.add_argument("--only", nargs="+", metavar="QUERY", help="such as bill peaks")
    parser.add_argument("--dir", help="where the temporary folder is made")
    parser.add_argument("--base-port", type=int, default=9000)
    options = parser.parse_args()

    # An exit, unlike the signal's own effect, stops the cluster on its way out.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    suite = SUITES[options.suite](options.size)
    memory = f"--set=memory_bytes={suite.memory_bytes}"
    with (
        tempfile.TemporaryDirectory(dir=options.dir) as name,
        tallyfold.running(Path(name) / "tallyfold", suite.nodes, options.base_port, memory) as ours,
    ):
        folder = Path(name)
        rows = load(ours, suite, folder)
        duck = open_duckdb(folder)
        house = open_clickhouse(folder)
        ours.meter.settle()
        title = f"{rows:,} rows of {suite.meters:,} meters, {suite.nodes} nodes; CPU in ns a row (the worst run)"
        columns = "rows", "Tallyfold", "DuckDB", "ClickHouse", "ratio to the better", "our ms", "KB moved"
        report.header(title, "query", *columns)
        for label, query in suite.queries.items():
            if label in (options.only or suite.queries):
                compare(label, query, (ours, duck, house), rows * query.share, options.repeats)
        house.close()


def load(ours: tallyfold.Cluster, suite: Suite, folder: Path) -> int:
    """Saves the tables, writes them as Parquet files for the peers, and says how many readings there are."""
    ours.ask(f"CREATE TABLE readings ({READINGS}) WITH (time_column = 'ts', cluster_by = 'district')")
    ours.ask(f"CREATE TABLE customers ({CUSTOMERS})")
    ours.ask(f"CREATE TABLE prices ({PRICES})")
    ours.ask(f"INSERT INTO prices VALUES {PRICE_LIST}")

    def save(table: str, producer: str, batches: list[pyarrow.Table]) -> int:
        gateway = ours.gateway()
        for seq, batch in enumerate(batches):
            path = tallyfold.batch_path(table, producer, seq)
            tallyfold.insist(gateway.request, "PUT", path, tallyfold.arrow_stream(batch), tallyfold.ARROW)
        pyarrow.parquet.write_table(pyarrow.concat_tables(batches), folder / f"{table}-{producer}.parquet")
        return sum(map(len, batches))

    def save_collector(collector: int) -> int:
        return save("readings", f"c{collector}", list(meter_suites.batches(suite, collector)))

    people = meter_suites.customers(suite)
    save("customers", "crm", [people.slice(at, CUSTOMERS_A_BATCH) for at in range(0, len(people), CUSTOMERS_A_BATCH)])
    with ThreadPoolExecutor(16) as pool:
        return sum(pool.map(save_collector, range(suite.meters // COLLECTOR_METERS)))


def open_duckdb(folder: Path) -> duckdb.DuckDBPyConnection:
    duck = duckdb.connect()
    duck.execute(f"SET enable_progress_bar = false; CREATE TABLE prices ({PRICES}); INSERT INTO prices VALUES {PRICE_LIST}")
    for table in ("readings", "customers"):
        duck.execute(f"CREATE TABLE {table} AS FROM '{folder}/{table}-*.parquet'")
    return duck


def open_clickhouse(folder: Path) -> chdb.session.Session:
    house = chdb.session.Session(str(folder / "clickhouse"))
    for statement in [
        "SET session_timezone = 'UTC', use_query_condition_cache = 0",
        """CREATE TABLE readings (meter_id Int64, district LowCardinality(String), feeder Int32,
            tariff LowCardinality(String), ts DateTime('UTC'), kwh Decimal(12,3)) ORDER BY (meter_id, ts)""",
        "CREATE TABLE customers (meter_id Int64, name String, plan LowCardinality(String)) ORDER BY meter_id",
        f"CREATE TABLE prices ({PRICES}) ORDER BY plan",
        f"INSERT INTO prices VALUES {PRICE_LIST}",
        f"INSERT INTO readings SELECT * FROM file('{folder}/readings-*.parquet')",
        f"INSERT INTO customers SELECT * FROM file('{folder}/customers-*.parquet')",
        "OPTIMIZE TABLE readings FINAL",
    ]:
        house.query(statement)
    return house


def compare(
    label: str,
    query: Query,
    engines: tuple[tallyfold.Cluster, duckdb.DuckDBPyConnection, chdb.session.Session],
    rows: float,
    repeats: int,
) -> None:
    ours, duck, house = engines

    def on_tallyfold() -> pyarrow.Table:
        return ask(ours, query.on("tallyfold"), ARROW)

    def on_duckdb() -> pyarrow.Table:
        return duck.sql(query.on("duckdb")).to_arrow_table()

    def on_clickhouse() -> pyarrow.Table:
        return pyarrow.ipc.open_stream(house.query(query.on("clickhouse"), "ArrowStream").bytes()).read_all()

    expected = agreed(query, on_duckdb())
    check(label, agreed(query, on_tallyfold()), expected)
    check(f"{label}, on ClickHouse", in_types_of(expected, agreed(query, on_clickhouse())), expected)
    runs = [(ours.meter.during(on_tallyfold), own_cpu(on_duckdb), own_cpu(on_clickhouse)) for _ in range(repeats)]
    cpu_seconds = list(zip(*[(usage.cpu_seconds, *peers) for (usage, _), *peers in runs], strict=True))
    medians = [statistics.median(each) for each in cpu_seconds]
    cells = [
        f"{report.figure(median * 1e9 / rows)} ({report.figure(max(each) * 1e9 / rows)})"
        for median, each in zip(medians, cpu_seconds, strict=True)
    ]
    elapsed_ms = statistics.median(seconds for (_, seconds), *_ in runs) * 1e3
    moved = min((usage for (usage, _), *_ in runs), key=lambda usage: usage.bytes)
    ratio = f"{medians[0] / min(medians[1:]):.2f}"
    report.row(label, f"{expected.num_rows:,}", *cells, ratio, report.figure(elapsed_ms), report.kilobytes(moved))


def agreed(query: Query, answer: pyarrow.Table) -> pyarrow.Table:
    return answer.select(range(query.agreed_columns or answer.num_columns))


def in_types_of(expected: pyarrow.Table, answer: pyarrow.Table) -> pyarrow.Table:
    """ClickHouse gives a time as its seconds, a date as its days, and a truth as a number."""

    def converted(column: pyarrow.ChunkedArray, to: pyarrow.DataType) -> pyarrow.ChunkedArray:
        if pyarrow.types.is_integer(column.type) and pyarrow.types.is_timestamp(to):
            column = column.cast("int64").cast(pyarrow.timestamp("s"))
        elif pyarrow.types.is_integer(column.type) and pyarrow.types.is_date(to):
            column = column.cast("int32")
        return column.cast(to)

    return pyarrow.table(list(map(converted, answer.columns, expected.schema.types)), expected.column_names)


def own_cpu(work: Callable[[], object]) -> float:
    began = time.process_time()
    work()
    return time.process_time() - began


if __name__ == "__main__":
    main()
