"""A round of a table of latest states costs about the same, however many came before it (state-tables.md).

Each round restates 40,000 meters in one batch, and is followed by a query. The last ten may take three times the CPU of
rounds 10 to 19. CONTROL=1 has 30,000 meters, which one search can find on a node of 1 GiB.
"""
# Nightly: it takes longer than a few seconds.
import os
import pathlib
import time

import numpy as np

from lab import Cluster, case, demand
from _overload import CONTROL, arrow

METERS, ROUNDS = 30_000 if CONTROL else 40_000, 150


@case
def _():
    with Cluster(1) as c:
        def cpu_s():
            return sum(map(int, pathlib.Path(f"/proc/{c.nodes['n0']['pid']}/stat").read_text().split()[13:15])) / os.sysconf("SC_CLK_TCK")

        c.sql("CREATE TABLE t (meter BIGINT PRIMARY KEY, wh BIGINT)")
        costs = []
        for seq in range(ROUNDS):
            before, began = cpu_s(), time.monotonic()
            c.insist("PUT", f"/v1/tables/t/batches/p/{seq}", arrow(meter=np.arange(METERS), wh=np.full(METERS, seq)), content_type="application/vnd.apache.arrow.stream")
            rows = c.insist("POST", "/v1/query", {"sql": "SELECT count(*), sum(wh) FROM t"})["rows"]
            demand(rows == [[METERS, str(METERS * seq)]], f"round {seq} gives {rows}")
            costs.append((cpu_s() - before, time.monotonic() - began))
            if seq % 10 == 9:
                print("round {}: {:.2f} s of CPU, {:.2f} s in all".format(seq, *np.median(costs[-10:], axis=0)))
        early, late = np.median(costs[10:20], axis=0)[0], np.median(costs[-10:], axis=0)[0]
        demand(late < 3 * early, f"a round took {early:.2f} s of CPU at first, and {late:.2f} s after {ROUNDS}")
