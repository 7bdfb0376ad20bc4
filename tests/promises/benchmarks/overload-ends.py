"""P44: once more load than it can carry has ended, a cluster is healthy by itself, and every gateway saves and answers.

The arguments go to `tallyfold bench`. By default it is the full scale with corrections, which overloads 32 cores and needs 100 GB of memory.
"""
import itertools
import json
import pathlib
import subprocess
import sys
import tempfile
import time
import urllib.request

from lab import BINARY, case, demand

LOAD = sys.argv[1:] or "--scale full --variant corrected --warm-up-seconds 120 --seconds 60".split()
PATIENCE_S = 240
NUMBERS = itertools.count()


def trouble(gateway):
    statements = ["CREATE TABLE IF NOT EXISTS probes (n INT PRIMARY KEY)", f"INSERT INTO probes VALUES ({next(NUMBERS)})",
                  "SELECT district, count(*), sum(kwh) FROM readings GROUP BY 1"]
    try:
        for sql in statements:
            urllib.request.urlopen(f"http://{gateway}/v1/query", json.dumps({"sql": sql}).encode(), timeout=5).read()
        status = json.load(urllib.request.urlopen(f"http://{gateway}/v1/cluster", timeout=5))
        return None if status["healthy"] else str(status["problems"])[:200]
    except OSError as error:
        return f"{sql[:20]}: {error}"


@case
def _():
    with tempfile.TemporaryDirectory() as scratch:
        folder = pathlib.Path(scratch) / "cluster"
        bench = subprocess.Popen([BINARY, "bench", *LOAD, "--dir", folder, "--phases", "everything,idle"], stderr=subprocess.PIPE, text=True)
        assert "idle\n" in bench.stderr, "the benchmark ended before its load did"
        ended = time.monotonic()
        gateways = [node["http"] for node in json.loads((folder / "cluster.json").read_text())["nodes"] if "gateway" in node["roles"]]
        while (why := next(filter(None, map(trouble, gateways)), None)) and time.monotonic() < ended + PATIENCE_S:
            print(f"after {time.monotonic() - ended:.0f} s: {why}")
            time.sleep(2)
        took = time.monotonic() - ended
        errors = bench.stderr.read()
        demand(bench.wait() == 0, f"the benchmark failed: {errors[-300:]}")
        demand(not why, f"{took:.0f} s after the load: {why}")
        print(f"healthy, saving and answering {took:.0f} s after the load's last request had ended")
