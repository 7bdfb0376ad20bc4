"""D42, http.md: `load` takes files of any size, and a body may arrive at any rate.

The way to the gateway is a tunnel that carries all its connections in one queue, as `ssh -L` does. It holds up to 2 MiB and
passes on 40 KB/s, so the file's one batch takes about 20 s. CONTROL=1 gives each connection a queue of its own.
"""
# Nightly: it takes longer than a few seconds.
import contextlib
import os
import queue
import random
import socket
import subprocess
import threading
import time

from lab import BINARY, Cluster, case, demand

RATE, PIECE = 40_000, 4096


def background(work, *args):
    threading.Thread(target=work, args=args, daemon=True).start()


def slow_queue():
    def pass_on():
        while True:
            to, data = waiting.get()
            time.sleep(len(data) / RATE)
            with contextlib.suppress(OSError):
                to.sendall(data) if data else to.shutdown(socket.SHUT_WR)

    waiting = queue.Queue((2 << 20) // PIECE)
    background(pass_on)
    return waiting


def tunnel(address):
    """It hides `Tallyfold-Home`, since no worker is within reach from its near end."""
    def there(near, far, waiting):
        with contextlib.suppress(OSError):
            while data := near.recv(PIECE):
                waiting.put((far, data))
        waiting.put((far, b""))

    def back(near, far):
        with contextlib.suppress(OSError):
            while data := far.recv(1 << 16):
                near.sendall(data.replace(b"tallyfold-home", b"tallyfold-none"))
            near.shutdown(socket.SHUT_WR)

    def accept():
        while True:
            near, far = listener.accept()[0], socket.create_connection(address.split(":"))
            background(there, near, far, slow_queue() if os.environ.get("CONTROL") else shared)
            background(back, near, far)

    listener, shared = socket.create_server(("127.0.0.1", 0)), slow_queue()
    background(accept)
    return f"http://127.0.0.1:{listener.getsockname()[1]}"


@case
def _():
    with Cluster(3) as c:
        c.sql("CREATE TABLE t (k INT, v BIGINT)")
        file, numbers = c.folder / "f.csv", random.Random(1)
        file.write_text("k,v\n" + "".join(f"{k},{numbers.getrandbits(63)}\n" for k in range(60_000)))
        began, url = time.monotonic(), tunnel(c.nodes["n0"]["http"])
        done = subprocess.run([BINARY, "load", "--url", url, "t", file], capture_output=True, text=True, timeout=300)
        took, saved = time.monotonic() - began, c.rows("SELECT count(*) FROM t")[0][0]
        print(f"{took:.0f} s")
        demand(done.returncode == 0, f"after {took:.0f} s the load ended with {saved} of 60,000 rows saved: {done.stderr.splitlines()[-2:]}")
