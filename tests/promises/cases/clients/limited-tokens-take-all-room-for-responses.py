"""CHANGELOG.md: limited tokens together leave a part of each share to admins, so also of the memory for responses.
Four tokens export a table over slow links, and an admin asks for 2 MB of rows. CONTROL=1 has one token export."""
# Nightly: it takes longer than a few seconds.
import contextlib
import json
import time

from _race import CONTROL
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1, "--secure", memory_bytes=512 << 20) as c:
        c.sql("CREATE TABLE t AS SELECT g AS n, md5(g::text) AS s FROM generate_series(1, 600000) g")
        tokens = [c.insist("POST", "/v1/tokens", {"name": f"t{n}", "rights": ["read"]})["token"] for n in range(1 if CONTROL else 4)]
        exports, replies = [c.connection("n0", 10) for _ in range(80)], []
        for n, export in enumerate(exports):
            query = json.dumps({"sql": f"SELECT * FROM t WHERE n > {n}", "timeout_ms": 100_000})
            export.request("POST", "/v1/query", query, {"Authorization": f"Bearer {tokens[n % len(tokens)]}"})
            export.sock.settimeout(0.001)
        for _ in range(15):
            time.sleep(1)
            for export in exports:
                with contextlib.suppress(OSError):
                    for _ in range(40):
                        export.sock.recv(16384)
            replies.append(c.ask("SELECT * FROM t LIMIT 50000")[0])
        demand(429 not in replies, f"each second, the admin's query gets {replies}")
