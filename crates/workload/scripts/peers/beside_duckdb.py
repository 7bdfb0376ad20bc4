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
from collections.abc import Callable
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
    columns = f"DuckDB {duckdb.__version__}, ms", "Tallyfold, ms", "ratio", "its CPU, ms", "ours (the worst)", "ratio"
    report.header(title, "query", "rows", *columns, "KB moved")
    time_ratios, cpu_ratios = [], []
    for name, sql in queries.items():
        expected = theirs.sql(sql).to_arrow_table()
        check(name, ask(ours, sql, ARROW), expected)
        their_runs, our_runs = [], []
        for _ in range(options.repeats):
            their_runs.append(timed(lambda: theirs.sql(sql).to_arrow_table()))
            our_runs.append(ours.meter.during(lambda: ask(ours, sql, FORMATS[options.format])))
        their_cpu, their_seconds = map(statistics.median, zip(*their_runs))
        usages, seconds = zip(*our_runs)
        cpus = [usage.cpu_seconds for usage in usages]
        time_ratios.append(statistics.median(seconds) / their_seconds)
        cpu_ratios.append(statistics.median(cpus) / their_cpu)
        figures = their_seconds * 1e3, statistics.median(seconds) * 1e3, time_ratios[-1], their_cpu * 1e3
        report.row(
            name,
            f"{expected.num_rows:,}",
            *map(report.figure, figures),
            f"{report.figure(statistics.median(cpus) * 1e3)} ({report.figure(max(cpus) * 1e3)})",
            report.figure(cpu_ratios[-1]),
            report.kilobytes(min(usages, key=lambda usage: usage.bytes)),
        )
    means = [f"{statistics.geometric_mean(ratios):.2f}" for ratios in (time_ratios, cpu_ratios)]
    report.row("geometric mean", "", "", "", means[0], "", "", means[1], "")


def timed(work: Callable[[], object]) -> tuple[float, float]:
    """The CPU that this process takes for some work, and the time, both in seconds."""
    cpu_before, began = time.process_time(), time.monotonic()
    work()
    return time.process_time() - cpu_before, time.monotonic() - began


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
