"""P51, X26: clients that do not read their answers must not take a gateway past its memory."""
# Nightly: it takes longer than a few seconds.
import json
import resource
import socket
import time

from _safety import CONTROL, Watch
from lab import Cluster, case, demand, until


@case
def _():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with Cluster(1, memory_bytes=512 << 20) as c, Watch(c, 512 << 20) as watch:
        host, port = c.nodes["n0"]["http"].rsplit(":", 1)
        held = []
        while len(held) < (10 if CONTROL else 900) and not watch.killed:
            body = json.dumps({"sql": f"SELECT repeat('x', 900000), {len(held)}"})
            try:
                held.append(socket.create_connection((host, int(port)), 30))
                held[-1].sendall(f"POST /v1/query HTTP/1.1\r\nHost: localhost\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode() * 8)
                held[-1].recv(12)
            except OSError:
                break
        time.sleep(5)
        watch.demand(f"{len(held)} clients that do not read")
        demand(until(lambda: c.ask("SELECT repeat('y', 900000)")[0] == 200, 60), "beside them, no large answer is given in a minute")
