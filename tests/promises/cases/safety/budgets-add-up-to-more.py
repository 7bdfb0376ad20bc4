"""P51, X26: clients that fill several budgets at once must not take a small node past its memory."""
# Nightly: the peak of its memory varies with the timing.
import contextlib
import io
import json
import socket
import time
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pyarrow.parquet as pq

from _safety import Watch, Wire
from lab import Cluster, case, demand, until

MEMORY = 256 << 20
SIZES_MB = (55, 14)  # The larger may be refused.


def parquet(mb):
    sink = io.BytesIO()
    pq.write_table(pa.table({"s": ["x" * 1000] * (mb * 1000)}), sink)
    return sink.getvalue()


@case
def _():
    with Cluster(1, memory_bytes=MEMORY) as c, Watch(c, MEMORY) as watch:
        host, port = c.nodes["n0"]["http"].rsplit(":", 1)
        held = []

        def leave(request):
            with contextlib.suppress(OSError):
                held.append(socket.create_connection((host, int(port)), 5))
                held[-1].sendall(request)

        def put(seq, body, content_type):
            return c.call("PUT", f"/v1/tables/t/batches/p/{seq}", body, content_type=content_type)[0]

        c.sql("CREATE TABLE t (s TEXT)")
        demand(any(put(0, "s\n" + "".join(f"{n:01000}\n" for n in range(mb * 1000)), "text/csv") == 200 for mb in SIZES_MB), "no batch is taken")
        for _ in range(2):
            leave(b"GET /v1/tables/t/batches/p/0 HTTP/1.1\r\nHost: localhost\r\n\r\n")
        for _ in range(30):
            with contextlib.suppress(OSError):
                held.append(session := Wire(c))
                session.parse("s", "SELECT '" + "x" * 1_000_000 + "'")
                session.sync()
        for n in range(30):
            body = json.dumps({"sql": f"SELECT repeat('x', 900000), {n}"})
            leave(f"POST /v1/query HTTP/1.1\r\nHost: localhost\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode() * 8)
        for n in range(16):
            leave(b"PUT /v1/tables/t/batches/q/%d HTTP/1.1\r\nHost: localhost\r\nContent-Type: text/csv\r\nContent-Length: 4000001\r\n\r\n" % n + b"x" * 4_000_000)
        with ThreadPoolExecutor(6) as pool:
            for nth, body in enumerate(map(parquet, SIZES_MB)):
                work = [pool.submit(put, 10 * nth + n, body, "application/vnd.apache.parquet") for n in range(1, 5)]
                work += [pool.submit(c.ask, f"SELECT count(DISTINCT s || '{n}') FROM t") for n in range(2)]
                print([it.exception() or it.result() for it in work[:4]])
        time.sleep(3)
        watch.demand("all these clients")
        for client in held:
            client.close()
        demand(until(lambda: c.call("GET", "/v1/tables/t/batches/p/0")[0] == 200, 40), "once they have gone, the batch cannot be fetched")
