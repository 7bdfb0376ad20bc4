"""P51: a node stays within 1.25 times `memory_bytes`, however many keyed tables its meters lie in.

The node that is measured is a gateway with a replica of the ledger. It stores no rows, and is sent no request.
400 tables get 32,000 meters each. A clear refusal will do. CONTROL=1 puts the same meters into one table.
"""
# Nightly: it takes longer than a few seconds.
import concurrent.futures
import pathlib
import re
import subprocess
import time

from lab import BINARY, Cluster, case, demand, until
from _transfers import ARROW, CONTROL, KEYED, readings

MEMORY_BYTES, TABLES = 256 << 20, 400


@case
def _():
    with Cluster(3, memory_bytes=MEMORY_BYTES) as c:
        settings = {"id": "n9", "data_dir": c.folder / "n9", "peer": "127.0.0.1:7100", "advertise": "127.0.0.1:7100", "http": "127.0.0.1:7101", "pg": "127.0.0.1:7102"}
        flags = [f'--set={name}="{value}"' for name, value in settings.items()] + ['--set=roles=["ledger", "gateway"]']
        idle = subprocess.Popen([BINARY, "node", "--config", c.folder / "n0/node.toml", *flags], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        assert until(lambda: any(it["id"] == "n9" and it["caught_up"] for it in c.state()["nodes"]), 30), "n9 has not joined"
        for table in range(TABLES):
            c.ask(f"CREATE TABLE r{table} {KEYED}")

        def save(nth):
            path = f"/v1/tables/r{0 if CONTROL else nth // 4}/batches/p/{nth}"
            until(lambda: c.call("PUT", path, readings(nth * 8000, 8000), node=f"n{nth % 3}", content_type=ARROW)[0] in (200, 404, 413), 30)

        with concurrent.futures.ThreadPoolExecutor(6) as pool:
            list(pool.map(save, range(4 * TABLES)))
        time.sleep(20)
        taken = lambda pid: int(re.search(r"RssAnon:\s*(\d+)", pathlib.Path(f"/proc/{pid}/status").read_text())[1]) >> 10
        own, others = taken(idle.pid), [taken(it["pid"]) for it in c.nodes.values()]
        idle.kill()
        print(f"the idle gateway takes {own} MiB, and the nodes with rows {others}")
        demand(own << 20 <= 1.25 * MEMORY_BYTES, f"at rest, a gateway with memory_bytes of 256 MiB takes {own} MiB")
