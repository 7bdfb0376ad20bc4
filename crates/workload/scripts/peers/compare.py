"""Starts Tallyfold and ClickHouse on this machine, gives both the same rows, and prints both sides.

Both get the cores that this script has, so choose them with taskset. TALLYFOLD names the binary, which
is otherwise the release build. A run fails if the engines' exact values differ.
"""

import argparse
import signal
import sys
import tempfile
from pathlib import Path

import clickhouse
import live
import meters
import tallyfold
import variance

COMPARISONS = {
    "first-askings": meters.first_askings,
    "dashboards": meters.dashboards,
    "web": live.under_ingest,
    "fleet": live.under_ingest,
    "variance": variance.of_large_numbers,
}
NODES = {"tiny": 6, "small": 24}
# Tallyfold's nodes take three ports each, and ClickHouse's come after them.
OUR_PORTS = 3 * max(NODES.values())


def main():
    parser = argparse.ArgumentParser("clickhouse", description=__doc__)
    parser.add_argument(
        "comparison",
        choices=COMPARISONS,
        help="; ".join(f"{name}: {it.__doc__[:-1]}" for name, it in COMPARISONS.items()),
    )
    parser.add_argument("--scale", choices=NODES, default="small")
    parser.add_argument(
        "--variant", choices=("plain", "roaming", "scattered"), default="plain", help="of the meters"
    )
    parser.add_argument(
        "--repeats", type=int, default=5, help="askings of which first-askings takes the median"
    )
    parser.add_argument("--rows", type=int, default=1_000_000, help="of history, for web and fleet")
    parser.add_argument("--rate", type=int, default=10, help="queries a second, for web and fleet")
    parser.add_argument(
        "--only", nargs="+", metavar="QUERY", help="such as Q3 Q7, or a word from a query's name"
    )
    parser.add_argument("--dir", help="where the temporary folder for both clusters is made")
    parser.add_argument("--base-port", type=int, default=9000, help="the first of 100 ports")
    options = parser.parse_args()

    # An exit, unlike the signal's own effect, stops both clusters on its way out.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    with (
        tempfile.TemporaryDirectory(dir=options.dir) as folder,
        tallyfold.running(Path(folder) / "tallyfold", NODES[options.scale], options.base_port) as ours,
        clickhouse.running(Path(folder) / "clickhouse", options.base_port + OUR_PORTS) as theirs,
    ):
        COMPARISONS[options.comparison](ours, theirs, options)


if __name__ == "__main__":
    main()
