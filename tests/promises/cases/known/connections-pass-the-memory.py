"""P51, X23: idle connections take no node past 1.25 times its memory. CONTROL=1 opens only ten."""
# Nightly: the peak of its memory varies with the timing.
import os
import pathlib
import re
import resource

import psycopg
from lab import Cluster, case, demand

MEMORY = 256 << 20


@case
def _():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with Cluster(1, memory_bytes=MEMORY) as c:
        sessions = []
        try:
            while len(sessions) < (10 if os.environ.get("CONTROL") else 8000):
                sessions.append(c.pg(connect_timeout=10))
                sessions[-1].execute("SELECT 1")
        except psycopg.OperationalError:
            pass
        used = int(re.search(r"RssAnon:\s*(\d+)", pathlib.Path(f"/proc/{c.nodes['n0']['pid']}/status").read_text())[1]) << 10
        print(f"{len(sessions)} sessions take {used >> 20} MiB")
        demand(used <= 1.25 * MEMORY, f"with {len(sessions)} idle sessions, a node of 256 MiB has {used >> 20}")
