"""D85, D89: `cluster give-up` works right after the workers have been started, as its runbook says.

A worker's start begins a new epoch of its partitions, with the same replicas. CONTROL=1 waits two seconds after each start.
"""
# Nightly: it is a race.
import concurrent.futures
import shutil
import time

from cases.tools._tools import CONTROL, tool
from lab import Cluster, case, demand, until


@case
def _():
    with Cluster(1) as c, concurrent.futures.ThreadPoolExecutor(8) as pool:
        c.sql("CREATE TABLE t (n INT)")
        c.save("t", "p", 1, "n\n1\n")
        c.kill("n0")
        shutil.rmtree(c.data("n0") / "shards")

        def listings(_):
            end, said = time.monotonic() + 1, []
            while time.monotonic() < end:
                said.append(tool(c, "cluster give-up", "--table", "t")[1])
            return said

        for _ in range(15 if CONTROL else 60):
            if CONTROL:
                c.start("n0")
                time.sleep(2)
            runs = pool.map(listings, range(8))
            CONTROL or c.start("n0")
            refusals = [it for said in runs for it in said if "on the move" in it]
            demand(not refusals, f"no replica has moved, and the command ends with: {refusals[:1]}")
            assert until(lambda: "has lost 1 batches" in tool(c, "cluster give-up", "--table", "t")[1], 30)
            c.kill("n0")
