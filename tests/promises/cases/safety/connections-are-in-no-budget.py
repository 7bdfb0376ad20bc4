"""P45, X26: connections that never finish their headers must not take a small node past its memory."""
# Nightly: the peak of its memory varies with the timing.
import resource
import socket
import time

from _safety import CONTROL, Watch
from lab import Cluster, case


@case
def _():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    assert resource.getrlimit(resource.RLIMIT_NOFILE)[0] > 9100, "this needs 9,100 open files"
    with Cluster(1, memory_bytes=256 << 20) as c, Watch(c, 256 << 20) as watch:
        host, port = c.nodes["n0"]["http"].rsplit(":", 1)
        held = []
        while len(held) < (100 if CONTROL else 9000) and not watch.killed:
            try:
                held.append(socket.create_connection((host, int(port)), 10))
                held[-1].sendall(b"GET /v1/tables HTTP/1.1\r\nX: " + b"a" * 63_000)
            except OSError:
                break
        time.sleep(5)
        watch.demand(f"{len(held)} connections with unfinished headers")
