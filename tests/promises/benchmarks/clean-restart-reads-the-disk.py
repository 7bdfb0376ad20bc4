"""A worker with about 800 MB that is stopped cleanly is serving within 5 s of its start. A file that is damaged while it is stopped is
still mended before the cluster is healthy. CONTROL=1 kills it instead."""
import os
import signal
import tempfile
import time

import numpy as np
import pyarrow as pa

from lab import Cluster, case, demand, until

BATCHES, ROWS, COLUMNS = int(os.environ.get("BATCHES", 50)), 250_000, "abcdefgh"


def restart(c, meanwhile=lambda: None):
    """The seconds from the start of n2 until the cluster is serving. It then waits until it is healthy."""
    c.signal(signal.SIGKILL if os.environ.get("CONTROL") else signal.SIGTERM, "n2")
    assert until(lambda: not c.alive("n2"), 30)
    meanwhile()
    began = time.monotonic()
    c.start("n2")
    assert until(lambda: c.state()["serving"], 120)
    seconds = time.monotonic() - began
    assert c.healthy(120)
    return seconds


@case
def _():
    tempfile.tempdir = None if os.environ.get("DISK") else "/dev/shm"
    rng, sums = np.random.default_rng(1), 0
    with Cluster(3) as c:
        c.sql(f"CREATE TABLE t ({', '.join(f'{name} BIGINT' for name in COLUMNS)})")
        for seq in range(BATCHES):
            rows, sink = pa.record_batch({name: rng.integers(0, 1 << 62, ROWS) for name in COLUMNS}), pa.BufferOutputStream()
            with pa.ipc.new_stream(sink, rows.schema) as writer:
                writer.write_batch(rows)
            c.insist("PUT", f"/v1/tables/t/batches/p/{seq}", sink.getvalue().to_pybytes(), content_type="application/vnd.apache.arrow.stream")
            sums += int((rows["a"].to_numpy() % 1000).sum())

        def files():
            return sorted(c.data("n2").glob("shards/*/*.segment"))
        assert until(lambda: (before := files()) and not time.sleep(8) and before == files(), 300)
        times = [restart(c) for _ in range(3)]
        print(f"{sum(it.stat().st_size for it in files()) / 1e6:.0f} MB: serving after", ", ".join(f"{it:.1f}" for it in times), "s")

        victim = files()[-1]
        whole = victim.read_bytes()

        def damage():
            with victim.open("r+b") as file:
                file.seek(len(whole) // 3)
                file.write(bytes(len(whole) // 3))
        print(f"with a damaged file, after {restart(c, damage):.1f} s")
        demand(all(bytes(1 << 16) not in it.read_bytes() for it in files()), "the cluster is healthy with a damaged file")
        demand(int(c.rows("SELECT sum(a % 1000) FROM t", node="n2")[0][0]) == sums, "the sum is wrong")
        demand(max(times) <= 5, f"a restart took {max(times):.1f} s until the cluster was serving (mark 5)")
