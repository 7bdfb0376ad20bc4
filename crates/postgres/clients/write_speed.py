"""How fast rows come in through SQL, and at what cost in CPU. It needs the environment that `run` makes:

    TALLYFOLD=target/release/tallyfold target/release/clients/bin/python crates/postgres/clients/write_speed.py
"""

import os, time
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timedelta
from decimal import Decimal

import psycopg

from cluster import Cluster

COLUMNS = "meter BIGINT, district TEXT, ts TIMESTAMP, kwh DECIMAL(12,3), voltage DOUBLE PRECISION"
cluster = Cluster()


def cpu_seconds():
    """Of the nodes and their sandboxes."""
    nodes, ticks = {node["pid"] for node in cluster.nodes}, 0
    for pid in filter(str.isdigit, os.listdir("/proc")):
        try:
            with open(f"/proc/{pid}/stat") as file:
                fields = file.read().rsplit(")", 1)[1].split()
        except OSError:
            continue
        if int(pid) in nodes or int(fields[1]) in nodes:
            ticks += sum(map(int, fields[11:15]))
    return ticks / os.sysconf("SC_CLK_TCK")


def measure(name, rows, work):
    with psycopg.connect(cluster.url, autocommit=True) as db:
        db.execute(f"DROP TABLE IF EXISTS t PURGE; CREATE TABLE t ({COLUMNS}) WITH (time_column = 'ts')")
        cpu, began = cpu_seconds(), time.monotonic()
        work(db)
        seconds, cpu = time.monotonic() - began, cpu_seconds() - cpu
        assert db.execute("SELECT count(*) FROM t").fetchone() == (rows,)
        batches = len(cluster.call("GET", "/v1/tables/t/batches", "", {})[1].splitlines())
    print(f"{name:44} {rows / seconds:11,.0f} rows/s {cpu / rows * 1e6:9.2f} µs of CPU a row {batches:6} batches")


def row(n):
    return n % 2000, f"d{n % 7}", datetime(2026, 1, 1) + timedelta(minutes=n // 2000), Decimal(n % 5000) / 1000, 220 + n % 97 / 4


def copy(options, data):
    def work(db):
        with db.cursor().copy(f"COPY t FROM STDIN {options}") as stream:
            stream.write(data)
    return work


def values(suffix):
    cells = ", ".join("({}, '{}', '{}', {}, {})".format(*row(n)) for n in range(1000))
    return lambda db: [db.execute(f"INSERT INTO t VALUES {cells[:-1]}{suffix})") for _ in range(30)]


def one_by_one(count):
    with psycopg.connect(cluster.url, autocommit=True) as db:
        for n in range(count):
            db.execute("INSERT INTO t VALUES (%s, %s, %s, %s, %s)", row(n))


def main():
    rows = 2_000_000
    csv = "".join("{},{},{},{},{}\n".format(*row(n)) for n in range(rows)).encode()
    measure("COPY, CSV", rows, copy("CSV", csv))
    with psycopg.connect(cluster.url, autocommit=True) as db:
        with db.cursor().copy("COPY t TO STDOUT BINARY") as stream:
            binary = b"".join(bytes(piece) for piece in stream)
        db.execute("ALTER TABLE t RENAME TO source")
    measure("COPY, binary", rows, copy("BINARY", binary))
    measure("INSERT … SELECT", rows, lambda db: db.execute("INSERT INTO t SELECT * FROM source"))
    measure("VALUES, 1,000 rows of constants", 30_000, values(""))
    measure("the same with one expression, so planned", 30_000, values(" + 0"))
    many = [row(n) for n in range(5000)]
    measure("executemany, one transaction", 5000, lambda db: db.cursor().executemany("INSERT INTO t VALUES (%s, %s, %s, %s, %s)", many))
    measure("a transaction for each row, 1 client", 200, lambda _: one_by_one(200))
    measure("a transaction for each row, 32 clients", 3200, lambda _: list(ThreadPoolExecutor(32).map(one_by_one, [100] * 32)))


main()
