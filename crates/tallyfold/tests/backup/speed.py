"""Prints how fast a backup and a restore are. It is no test: `run BINARY speed` with a release build."""

import os
import subprocess
import tempfile
import time
import unittest
from pathlib import Path

import duckdb

from cluster import BINARY, Cluster

METERS = 20_000
READINGS = int(os.environ.get("READINGS", 1000))
TABLE = """CREATE TABLE readings (meter BIGINT NOT NULL, district TEXT, ts TIMESTAMP, kwh DECIMAL(12,3), voltage FLOAT8)
           WITH (time_column = 'ts', placement = 'scattered')"""
ROWS = f"""SELECT n % {METERS} AS meter, 'district-' || n % {METERS} // 1000 AS district,
           TIMESTAMP '2026-01-01' + INTERVAL (n // {METERS} * 20) SECOND AS ts,
           (hash(n) % 2000 / 1000)::DECIMAL(12,3) AS kwh, 225 + hash(n + 1) % 100 / 10 AS voltage FROM range({{}}, {{}}) t (n)"""


class Speed(unittest.TestCase):
    def test_speed(self):
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        backup = folder / "backup"

        def timed(cluster, what, *arguments):
            began = time.monotonic()
            done = subprocess.run([BINARY, *arguments, "--url", cluster.nodes[0]["http"]], capture_output=True, text=True)
            self.assertEqual(done.returncode, 0, done.stderr)
            print(f"{what}: {time.monotonic() - began:.2f} s; {done.stdout.splitlines()[-1]}")

        def load(name, first, last):
            duckdb.sql(f"COPY ({ROWS.format(first * METERS, last * METERS)}) TO '{folder / name}'")
            timed(source, "load", "load", "readings", folder / name)

        source = Cluster(6)
        source.ask(TABLE)
        load("first.parquet", 0, READINGS)
        timed(source, "first backup", "backup", "--to", backup)
        timed(source, "nothing new", "backup", "--to", backup)
        load("more.parquet", READINGS, READINGS + READINGS // 100)
        timed(source, "1% more", "backup", "--to", backup)
        source.ask("DELETE FROM readings WHERE meter = 7 AND ts = '2026-01-01'")
        timed(source, "one row deleted", "backup", "--to", backup)
        timed(Cluster(3), "restore", "restore", "--from", backup)
