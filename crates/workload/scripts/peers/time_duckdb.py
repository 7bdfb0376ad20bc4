"""Loads an Arrow stream into a DuckDB file, and prints the CPU time of queries on one thread."""

import json
import sys
import tempfile
import time
from pathlib import Path

import duckdb
import pyarrow

# A query is run again until it has had this many runs, or has taken this long in all.
MOST_RUNS = 5
ENOUGH_SECONDS = 2


def cpu_seconds(database, query):
    runs = []
    while len(runs) < MOST_RUNS and sum(runs) < ENOUGH_SECONDS:
        began = time.process_time()
        database.execute(query).fetchall()
        runs.append(time.process_time() - began)
    return runs


def main(table, *queries):
    with tempfile.TemporaryDirectory() as folder:
        path = Path(folder) / "peer.duckdb"
        with duckdb.connect(path, config={"storage_compatibility_version": "latest"}) as database:
            database.execute("SET enable_progress_bar = false")
            database.register("sent", pyarrow.ipc.open_stream(sys.stdin.buffer))
            database.execute(f"CREATE TABLE {table} AS FROM sent")
            database.execute("CHECKPOINT; SET threads = 1")
            # Reading every column once brings the file into DuckDB's buffers.
            database.execute(f"SELECT max(COLUMNS(*)) FROM {table}").fetchall()
            timings = {
                "version": duckdb.__version__,
                "rows": database.execute(f"SELECT count(*) FROM {table}").fetchone()[0],
                "file_bytes": path.stat().st_size,
                "cpu_seconds": [cpu_seconds(database, query) for query in queries],
            }
    print(json.dumps(timings))


if __name__ == "__main__":
    main(*sys.argv[1:])
