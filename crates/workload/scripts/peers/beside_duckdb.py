"""Starts a cluster of Tallyfold on this machine, gives it and DuckDB the same rows, and prints both sides.

Both get the cores that this script has, so choose them with taskset. TALLYFOLD names the binary, which
is otherwise the release build. A time runs until this process has the whole answer. Tallyfold's caches
are off, and DuckDB has its table in memory. A run fails if two answers differ.
"""

import argparse
import json
import os
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import duckdb
import numpy
import pyarrow
import pyarrow.parquet

import report
import tallyfold
from suites import SUITES

ARROW = "application/vnd.apache.arrow.stream"
FORMATS = {"arrow": ARROW, "json": "application/json", "csv": "text/csv"}
# DuckDB's sums of doubles are rounded at each step, and Tallyfold's only once.
TOLERANCE = 1e-9


def main():
    parser = argparse.ArgumentParser("h2o", description=__doc__)
    parser.add_argument("--suite", choices=SUITES, default="h2o", help="shapes has those of ClickBench")
    parser.add_argument("--rows", type=int, default=10_000_000)
    parser.add_argument("--k", type=int, default=100, help="how many values h2o's small keys have")
    parser.add_argument("--nulls", type=int, default=0, help="the percentage of NULLs in h2o's table")
    parser.add_argument("--sorted", action="store_true", help="sort h2o's table by its keys")
    parser.add_argument("--format", choices=FORMATS, default="arrow", help="of Tallyfold's timed answers")
    parser.add_argument("--nodes", type=int, default=6)
    parser.add_argument("--repeats", type=int, default=5, help="runs of which the median is taken")
    parser.add_argument("--only", nargs="+", metavar="QUERY", help="such as q3 q10")
    parser.add_argument("--dir", help="where the temporary folder is made")
    parser.add_argument("--base-port", type=int, default=9000)
    options = parser.parse_args()

    # An exit, unlike the signal's own effect, stops the cluster on its way out.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    make_rows, queries = SUITES[options.suite]
    queries = {name: sql for name, sql in queries.items() if name in (options.only or queries)}
    with (
        tempfile.TemporaryDirectory(dir=options.dir) as folder,
        tallyfold.running(Path(folder) / "tallyfold", options.nodes, options.base_port) as ours,
    ):
        file = Path(folder) / "x.parquet"
        pyarrow.parquet.write_table(make_rows(options), file)
        url = f"http://127.0.0.1:{ours.gateways[0].port}"
        subprocess.run([tallyfold.BINARY, "load", "--url", url, "--create", "x", file], check=True)
        theirs = duckdb.connect(config={"threads": len(os.sched_getaffinity(0))})
        theirs.execute(f"SET enable_progress_bar = false; CREATE TABLE x AS FROM '{file}'")
        ours.meter.settle()
        compare(ours, theirs, queries, options)


def compare(ours, theirs, queries, options):
    title = f"{options.rows:,} rows, {options.nodes} nodes, {len(os.sched_getaffinity(0))} cores"
    peer = f"DuckDB {duckdb.__version__}, ms"
    report.header(title, "query", "rows", peer, "Tallyfold, ms", "ratio", "its CPU, ms", "KB moved")
    ratios = []
    for name, sql in queries.items():
        expected = theirs.sql(sql).to_arrow_table()
        check(name, ask(ours, sql, ARROW), expected)
        their_seconds = statistics.median(
            timed(lambda: theirs.sql(sql).to_arrow_table()) for _ in range(options.repeats)
        )
        before = ours.meter.read()
        seconds = statistics.median(
            timed(lambda: ask(ours, sql, FORMATS[options.format])) for _ in range(options.repeats)
        )
        usage = (ours.meter.read() - before) * (1 / options.repeats)
        ratios.append(seconds / their_seconds)
        figures = [expected.num_rows, their_seconds * 1e3, seconds * 1e3, ratios[-1]]
        report.row(name, *map(report.figure, figures), report.milliseconds(usage), report.kilobytes(usage))
    report.row("geometric mean", "", "", "", f"{statistics.geometric_mean(ratios):.2f}", "", "")


def timed(work):
    began = time.monotonic()
    work()
    return time.monotonic() - began


def ask(cluster, sql, media_type):
    """The whole answer: as a table if it comes as Arrow, and otherwise as its text."""
    request = json.dumps({"sql": sql, "cache": False, "timeout_ms": 600_000})
    body = cluster.gateways[0].request("POST", "/v1/query", request, {"accept": media_type})
    return pyarrow.ipc.open_stream(body).read_all() if media_type == ARROW else body


def check(name, found, expected):
    """Exits unless both have the same rows, in any order. Doubles may differ by the tolerance."""
    names = [f"c{at}" for at in range(expected.num_columns)]
    found = found.rename_columns(names)
    expected = expected.rename_columns(names).cast(found.schema)
    doubles = [it.name for it in found.schema if pyarrow.types.is_floating(it.type)]
    order = [(it, "ascending") for it in sorted(names, key=lambda it: it in doubles)]
    if found.num_rows != expected.num_rows:
        sys.exit(f"{name}: {found.num_rows} rows, where DuckDB has {expected.num_rows}")
    for column, ours, theirs in zip(names, found.sort_by(order).columns, expected.sort_by(order).columns):
        if column in doubles:
            is_same = numpy.allclose(ours, theirs, rtol=TOLERANCE, atol=TOLERANCE**2, equal_nan=True)
        else:
            is_same = ours.equals(theirs)
        if not is_same:
            sys.exit(f"{name}: column {column[1:]} differs from DuckDB's")


if __name__ == "__main__":
    main()
