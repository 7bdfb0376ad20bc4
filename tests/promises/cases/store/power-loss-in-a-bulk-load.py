"""A power loss of all nodes, while a bulk load has over 200 MiB in each log, loses no acknowledged batch.

No node passes 1.25 times the least `memory_bytes` while it recovers, answers from that log and flushes it.
"""
# Nightly: it takes longer than a few seconds.
import concurrent.futures
import io
import itertools
import pathlib
import re

import numpy as np
import pyarrow as pa
from historian.record import Record
from historian.stage import Stage
from lab import case, demand, until

MEMORY, LOG_BYTES, ROWS = 256 << 20, 200 << 20, 100_000


def log_bytes(c, node):
    try:
        return sum(it.stat().st_size for it in (c.data(node) / "shards").rglob("*.log"))
    except FileNotFoundError:
        return log_bytes(c, node)


def load(c, producer):
    """Sends batches until the node is gone, and gives the sum of each one that was acknowledged."""
    chance, sums = np.random.default_rng(producer), {}
    for seq in itertools.count():
        batch, values = 1000 * seq + producer, chance.integers(1 << 40, size=ROWS)
        rows = pa.record_batch({"batch": np.full(ROWS, batch), "v": values, "noise": chance.integers(1 << 62, size=ROWS)})
        with pa.ipc.new_stream(body := io.BytesIO(), rows.schema) as writer:
            writer.write(rows)
        status, _ = c.call("PUT", f"/v1/tables/t/batches/p{producer}/{seq}", body.getvalue(), f"n{producer % 3}", "application/vnd.apache.arrow.stream")
        if status == 200:
            sums[batch] = int(values.sum())
        elif status == 0:
            return sums


@case
def _():
    with Stage(Record(), 3, 3, memory_bytes=MEMORY) as c:
        c.sql("CREATE TABLE t (batch BIGINT, v BIGINT, noise BIGINT)")
        assert c.has_disks and c.healthy()
        with concurrent.futures.ThreadPoolExecutor(6) as pool:
            loads = [pool.submit(load, c, producer) for producer in range(6)]
            has_grown = until(lambda: all(log_bytes(c, node) > LOG_BYTES for node in c.nodes), 120)
            c.lose_power(*c.nodes)
        assert has_grown, "the load was too slow to be a burst"
        saved = {batch: total for it in loads for batch, total in it.result().items()}

        c.start(*c.nodes)
        for moment in ["after the power loss", "after the flush"]:
            found = {batch: (rows, int(total)) for batch, rows, total in c.rows("SELECT batch, count(*), sum(v) FROM t GROUP BY 1")}
            wrong = [batch for batch, total in saved.items() if found.get(batch) != (ROWS, total)]
            demand(not wrong, f"{moment}, {len(wrong)} of {len(saved)} acknowledged batches are lost or wrong")
            demand(all(rows == ROWS for rows, _ in found.values()), f"{moment}, a batch counts in part")
            demand(until(lambda: all(log_bytes(c, node) < 32 << 20 for node in c.nodes), 240), "the logs are not flushed")

        for node, plan in c.nodes.items():
            demand(c.alive(node), f"{node} has exited")
            peak = int(re.search(r"VmHWM:\s*(\d+)", pathlib.Path(f"/proc/{plan['pid']}/status").read_text())[1]) << 10
            print(f"{node} has taken {peak >> 20} MiB for {len(found)} batches")
            demand(peak <= 1.25 * MEMORY, f"with memory_bytes of {MEMORY >> 20} MiB, {node} has taken {peak >> 20} MiB")
