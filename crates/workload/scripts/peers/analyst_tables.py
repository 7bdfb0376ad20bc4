"""The analysts' tables, which DuckDB draws from a seed, and how each engine is given them."""

from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import chdb.session
import duckdb
import numpy
import pyarrow
import tallyfold
from usage import CORES

FEEDS = ["collector", "keyed", "topic", "loaded"]
SEED, METERS, TURNS_A_DAY, DAYS, BATCH_ROWS = 1, 100_000, 96, 3, 2000
TURNS = DAYS * TURNS_A_DAY
# The rows of so many quarter hours are in memory while they are sent.
TURNS_AT_ONCE = 48
DAY_1, DAY_2, DAY_3 = (f"TIMESTAMP '2026-01-{day} 00:00:00'" for day in (12, 13, 14))

READINGS = "meter_id BIGINT, district TEXT, ts TIMESTAMP, kwh DECIMAL(12,3), total DECIMAL(15,3), quality TEXT"
KEY = "PRIMARY KEY (meter_id, ts)"
# Each table's rows, the column that is its time, and its order in ClickHouse.
TABLES = {
    "readings": ("SELECT meter_id, district, ts, kwh, total, quality FROM drawn ORDER BY turn // 96, meter_id, ts", "ts", "meter_id, ts"),
    "meters": (f"""SELECT meter_id(m) AS meter_id, 'Customer ' || left(md5(m::TEXT), 12) AS name, (m // 50)::INT AS transformer,
        'supplier ' || floor(pow(20, chance(m, 1)))::INT AS supplier, 'segment ' || floor(pow(9, chance(m, 2)))::INT AS segment,
        'plan ' || floor(5 * chance(m, 3))::INT AS plan FROM range({METERS}) t(m)""", None, "meter_id"),
    "transformers": (f"SELECT t::INT AS transformer, (50 + t % 4 * 25)::INT AS kva FROM range({METERS // 50}) t(t)", None, "transformer"),
    "prices": ("""SELECT 'plan ' || p AS plan, h::INT AS hour, (0.2 + 0.01 * p + 0.09 * (h BETWEEN 7 AND 20)::INT)::DECIMAL(6,4) AS price
        FROM range(5) a(p), range(24) b(h)""", None, "plan"),
    "fleet": (f"""SELECT meter_id(m) AS meter_id, {DAY_1} + to_days(d::INT) AS ts,
        (50000 * chance(m, 4) + 30 * pow(chance(m, 5), 2) * (d + chance(m, 6 + d)))::DECIMAL(15,3) AS total
        FROM range(4) a(d), range(4000000) b(m) ORDER BY d, m""", "ts", "meter_id, ts"),
    "products": ("SELECT p::INT AS product, 'category ' || p % 40 AS category FROM range(50001) t(p)", None, "product"),
    "sales": (f"""SELECT i // 3 AS receipt, {DAY_1} + to_seconds(i // 3 * 9) AS ts, floor(500 * chance(i // 3, 11))::INT AS shop,
        floor(2000000 * pow(chance(i // 3, 12), 2))::BIGINT AS customer, floor(pow(50000, chance(i, 13)))::INT AS product,
        floor(pow(6, chance(i, 14)))::INT AS quantity, pow(200, chance(product, 15))::DECIMAL(8,2) AS price
        FROM range(10000000) t(i)""", "ts", "ts"),
    "requests": (f"""SELECT {DAY_1} + to_milliseconds(i * 50 + hash(i) % 50) AS ts, floor(300000 * pow(chance(i, 21), 2))::BIGINT AS visitor,
        '/portal/' || ['usage', 'invoices', 'tariffs', 'outages'][1 + page % 4] || '/' || md5(page::TEXT) AS path,
        if(chance(i, 23) < 0.02, 503, 200) AS status, pow(2000, chance(i, 24)) AS millis
        FROM (SELECT i, floor(pow(2000000, chance(i, 22)))::INT AS page FROM range(5000000) t(i))""", "ts", "ts"),
}
MACROS = f"""CREATE MACRO chance(i, salt) AS hash(hash(i) // 64 + salt + 1000 * {SEED}) / 18446744073709551616.0::DOUBLE;
    CREATE MACRO meter_id(m) AS (1000000000 + m * 9 + hash(m) % 9)::BIGINT"""
# One reading in 200 is missing, and one in 200 stays an estimate. One in 50 is estimated first, and has a turn of its `correction`.
DRAWN = f"""CREATE TABLE drawn AS SELECT * FROM (
    SELECT m::INT AS m, turn::INT AS turn, meter_id(m) AS meter_id, 'district ' || m // 10000 AS district, {DAY_1} + to_minutes(15 * turn) AS ts, kwh,
        (sum(kwh) OVER (PARTITION BY m ORDER BY turn ROWS UNBOUNDED PRECEDING) + (50000 * chance(m, 4))::DECIMAL(15,3))::DECIMAL(15,3) AS total,
        if(fate < 0.005, 'estimated', 'actual') AS quality, fate,
        if(fate > 0.98, least(turn + 1 + (fate * 1e6)::INT % 96, {TURNS}), NULL)::INT AS correction
    FROM (SELECT m, turn, chance(m * 1000 + turn, 31) AS fate, (0.02 * pow(12, chance(m, 32)) * (1.4 + sin((turn - 50) * pi() / 48))
        * pow(8, pow(chance(m * 1000 + turn, 33), 2)))::DECIMAL(12,3) AS kwh FROM range({METERS}) a(m), range({TURNS}) b(turn))
    ) WHERE fate NOT BETWEEN 0.5 AND 0.505"""
SENT = """CREATE VIEW sent AS
    SELECT m, turn, false AS is_correction, meter_id, district, ts, if(correction IS NULL, kwh, 0.15)::DECIMAL(12,3) AS kwh, total,
        if(correction IS NULL, quality, 'estimated') AS quality FROM drawn
    UNION ALL SELECT m, correction, true, meter_id, district, ts, kwh, total, quality FROM drawn WHERE correction IS NOT NULL"""
COLUMNS = "meter_id, district, ts, kwh, total, quality"


def create(ours: tallyfold.Cluster, table: str, columns: str, time_column: str | None) -> None:
    ours.ask(f"CREATE TABLE {table} ({columns})" + (f" WITH (time_column = '{time_column}')" if time_column else ""))


def open_duckdb(folder: Path, tables: list[str]) -> duckdb.DuckDBPyConnection:
    """Has some tables in memory, from the files that `fill` has written."""
    duck = duckdb.connect(config={"threads": CORES, "memory_limit": "7GB", "temp_directory": str(folder / "spill")})
    duck.execute(f"SET enable_progress_bar = false; SET TimeZone = 'UTC'; {MACROS}")
    for table in tables:
        duck.execute(f"CREATE TABLE {table} AS FROM '{folder / table}.parquet'")
    return duck


def open_clickhouse(folder: Path, tables: list[str], duck: duckdb.DuckDBPyConnection) -> chdb.session.Session:
    def type_of(table: str, name: str, duckdb_type: str) -> str:
        if duckdb_type == "TIMESTAMP":
            return "DateTime64(3, 'UTC')" if table == "requests" else "DateTime('UTC')"
        return "LowCardinality(String)" if duckdb_type == "VARCHAR" and name not in ("name", "path") else duckdb_type

    house = chdb.session.Session(str(folder / "clickhouse"))
    house.query(f"""SET session_timezone = 'UTC', use_query_condition_cache = 0, max_threads = {CORES},
        output_format_arrow_compression_method = 'none'""")
    for table in tables:
        if house.query(f"EXISTS {table}").bytes().strip() == b"0":
            described = duck.sql(f"DESCRIBE {table}").fetchall()
            columns = ", ".join(f"{name} {type_of(table, name, kind)}" for name, kind, *_ in described)
            house.query(f"CREATE TABLE {table} ({columns}) ENGINE = MergeTree ORDER BY ({TABLES[table][2]})")
            house.query(f"INSERT INTO {table} SELECT * FROM file('{folder / table}.parquet')")
            house.query(f"OPTIMIZE TABLE {table} FINAL")
    return house


def fill(ours: tallyfold.Cluster, folder: Path, tables: list[str], feeds: list[str]) -> None:
    """Writes the peers' rows as Parquet files, and gives Tallyfold the tables that it lacks."""
    held = [name for (name,) in ours.ask("SELECT name FROM system.tables")]
    feeds = [feed for feed in feeds if feed not in held and "readings" in tables]
    with open_duckdb(folder, []) as duck:
        if feeds or "readings" in tables and not (folder / "readings.parquet").exists():
            duck.execute(f"{DRAWN}; {SENT}")
        for table in tables:
            (select, time_column, _), file = TABLES[table], folder / f"{table}.parquet"
            if not file.exists():
                duck.execute(f"COPY ({select}) TO '{file}'")
            if table != "readings" and table not in held:
                described = duck.sql(f"DESCRIBE FROM '{file}'").fetchall()
                columns = ", ".join(f"{name} {kind.replace('DOUBLE', 'FLOAT8')}" for name, kind, *_ in described)
                create(ours, table, columns, time_column)
                ours.load(table, file)
        for feed in feeds:
            create(ours, feed, READINGS if feed == "collector" else f"{READINGS}, {KEY}", "ts")
            match feed:
                case "collector":
                    send(ours, duck, feed, ("drawn", f"m // {BATCH_ROWS}", "m"))
                case "keyed":
                    send(ours, duck, feed, ("sent", f"m // {BATCH_ROWS}", "is_correction, m"))
                case "topic":
                    send(ours, duck, feed, ("sent", "(hash(m) % 2)::INT", "hash(m, ts, turn)"))
                case "loaded":
                    load_files(ours, duck, feed, folder)


def send(ours: tallyfold.Cluster, duck: duckdb.DuckDBPyConnection, table: str, plan: tuple[str, str, str]) -> None:
    """Sends each turn's batches side by side, once those of the turn before are saved.

    The plan has the rows' source, their producer, and their order within a turn.
    """
    (source, producer, order), most_rows = plan, BATCH_ROWS if table == "topic" else 10 * BATCH_ROWS

    def save(batch: tuple[int, int, pyarrow.Table]) -> None:
        producer, seq, rows = batch
        path = tallyfold.batch_path(table, f"p{producer}", seq)
        gateway = ours.gateways[producer % len(ours.gateways)]
        tallyfold.insist(gateway.request, "PUT", path, tallyfold.arrow_stream(rows), tallyfold.ARROW)

    with ThreadPoolExecutor(60) as pool:
        for first in range(0, TURNS + 1, TURNS_AT_ONCE):
            rows = duck.sql(f"""SELECT turn * 1000 + {producer} AS part, {COLUMNS} FROM {source}
                WHERE turn >= {first} AND turn < {first + TURNS_AT_ONCE} ORDER BY part, {order}""").to_arrow_table()
            parts = numpy.unique(rows["part"].to_numpy(), return_index=True, return_counts=True)
            turns = defaultdict(list)
            for part, start, count in zip(*(column.tolist() for column in parts), strict=True):
                turn, sender = divmod(part, 1000)
                for nth, at in enumerate(range(0, count, most_rows)):
                    batch = rows.drop_columns("part").slice(start + at, min(most_rows, count - at))
                    turns[turn].append((sender, turn * 1000 + nth, batch))
            for batches in turns.values():
                list(pool.map(save, batches))


def load_files(ours: tallyfold.Cluster, duck: duckdb.DuckDBPyConnection, table: str, folder: Path) -> None:
    """Loads a file for each day and then one of corrections, all sorted by meter."""
    days = [f"NOT is_correction AND turn // {TURNS_A_DAY} = {day}" for day in range(DAYS)]
    for nth, where in enumerate([*days, "is_correction"]):
        file = folder / f"delivery-{nth}.parquet"
        duck.execute(f"COPY (SELECT {COLUMNS} FROM sent WHERE {where} ORDER BY meter_id, ts) TO '{file}'")
        ours.load(table, file)
        file.unlink()
