"""A query that makes 300 texts of each row keeps every node within its memory, although a few of the rows are long."""
# Nightly: the peak of its memory varies with the timing.
import pathlib
import re
from concurrent.futures import ThreadPoolExecutor

from lab import Cluster, case, demand, until

MEMORY_BYTES = 512 << 20
TEXTS = ", ".join(f"note || '{n}'" for n in range(300))


@case
def _():
    with Cluster(3, memory_bytes=MEMORY_BYTES, cores=8) as c:
        c.sql("CREATE TABLE t (x INT, note TEXT)")
        for seq in range(20):
            ids = range(seq * 10_000, (seq + 1) * 10_000)
            c.save("t", "p", seq, "x,note\n" + "".join(f"{id % 9973},{'ab' * (id % 20 if id % 5000 else 50_000)}\n" for id in ids))

        def peak_bytes(node):
            return 1024 * int(re.search(r"VmHWM:\s*(\d+)", pathlib.Path(f"/proc/{c.nodes[node]['pid']}/status").read_text())[1])

        for rest in "LIMIT 200000", "ORDER BY x OFFSET 1000000":
            clients = ThreadPoolExecutor(4)
            asked = [clients.submit(c.ask, f"SELECT {TEXTS} FROM t {rest}", timeout_ms=2000, cache=False) for _ in range(4)]
            until(lambda asked=asked: all(it.done() for it in asked) or max(map(peak_bytes, c.nodes)) > 2 * MEMORY_BYTES, 30)
            most = max(map(peak_bytes, c.nodes))
            demand(most <= 1.25 * MEMORY_BYTES, f"with {rest} a node took {most >> 20} MiB of {MEMORY_BYTES >> 20}")
