"""P33: `cluster init` founds no cluster whose clocks are far behind the operator's, since retention would be late by as much.

CONTROL=1 starts the node on a true clock.
"""
# Nightly: a busy machine can miss one of its deadlines.
import subprocess
import time

from lab import BINARY, Cluster, case, demand, until
from _ledger import CONTROL, at, count


def init(c):
    return subprocess.run([BINARY, "cluster", "init", c.nodes["n0"]["http"]], capture_output=True, text=True)


@case
def _():
    with Cluster(1) as c:
        c.kill("n0")
        c.wipe("n0")
        c.start("n0", env=None if CONTROL else c.clock("-2d"))
        first = init(c)
        time.sleep(2)
        c.kill("n0")
        c.start("n0")
        if first.returncode:
            demand(not CONTROL and "clock" in first.stderr, f"init fails: {first.stderr}")
            demand(init(c).returncode == 0, "init fails although the clock has been put right")
        c.sql("CREATE TABLE t (ts TIMESTAMP) WITH (time_column = 'ts', retention = '5 seconds')")
        c.save("t", "p", 1, f"ts\n{at()}\n")
        demand(until(lambda: count(c, "t") == 0, 20), f"a batch outlasts a retention of 5 s by 15 s, and clock_gap_s is {c.state().get('clock_gap_s')}")
