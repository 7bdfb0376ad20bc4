"""A node that has just restarted, and whose table `meters` has each key twice in one large batch."""
import os
import pathlib
import time

import numpy as np

from _limits import arrow, save
from lab import Cluster

ROWS = 3_500_000
EACH = 50_000 if os.environ.get("CONTROL") else ROWS


def cpu_after_timeout(sql):
    """The status of a query with a timeout of 300 ms, and the seconds of CPU that the node uses from 1.2 s after its reply on."""
    with Cluster(1, memory_bytes=256 << 20) as c:
        def cpu_seconds():
            fields = pathlib.Path(f"/proc/{c.nodes['n0']['pid']}/stat").read_text().rsplit(")", 1)[1].split()
            return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

        def busy_seconds():
            """The CPU time that the node takes until it rests."""
            first = last = cpu_seconds()
            while time.sleep(1) or (now := cpu_seconds()) > last + 0.05:
                last = now
            return last - first

        c.sql("CREATE TABLE meters (meter INT PRIMARY KEY)")
        for first in range(0, ROWS, EACH):
            save(c, "meters", "export", first, arrow(meter=np.arange(first, first + EACH, dtype=np.int32) // 2))
        assert c.insist("POST", "/v1/query", {"sql": "SELECT count(*) FROM meters"}, seconds=200)["rows"] == [[ROWS // 2]]
        busy_seconds()
        c.kill("n0")
        c.start("n0")
        assert c.healthy()
        busy_seconds()
        status, _ = c.ask(sql, timeout_ms=300)
        time.sleep(1.2)
        return status, busy_seconds()
