"""What a cluster of local processes uses, by the kernel's count. Both engines are measured by this."""

import http.client
import os
import re
import subprocess
import threading
import time
from dataclasses import dataclass
from pathlib import Path

# IPv4 and TCP with timestamps, on every segment. The benchmark counts the same.
HEADER_BYTES = 52
# Every engine gets the cores that the script has.
CORES = len(os.sched_getaffinity(0))


@dataclass
class Usage:
    cpu_seconds: float
    bytes: float

    def __sub__(self, other):
        return Usage(self.cpu_seconds - other.cpu_seconds, self.bytes - other.bytes)

    def __mul__(self, factor):
        return Usage(self.cpu_seconds * factor, self.bytes * factor)


class Meter:
    """Counts the CPU of some processes and their children, and the bytes through some ports."""

    def __init__(self, pids, ports):
        self.pids = pids
        self.sockets = " or ".join(f"sport = :{port} or dport = :{port}" for port in ports)

    def read(self):
        listing = subprocess.check_output(["ss", "-tinH", self.sockets], text=True)
        payload, segments = (
            sum(map(int, re.findall(rf"\b{name}:(\d+)", listing))) for name in ("bytes_sent", "segs_out")
        )
        return Usage(sum(map(cpu_seconds, self.pids)), payload + segments * HEADER_BYTES)

    def during(self, work):
        """What is used while `work` runs, and how many seconds that takes."""
        before = self.read()
        began = time.monotonic()
        work()
        return self.read() - before, time.monotonic() - began

    def background(self, seconds):
        """What is used in a second in which no query is asked."""
        used, seconds = self.during(lambda: time.sleep(seconds))
        return used * (1 / seconds)

    def settle(self):
        """Waits until the CPU is no longer falling, and returns the background then."""
        rates = [self.background(2)]
        while (
            len(rates) < 2
            or rates[-1].cpu_seconds > 0.5
            or rates[-1].cpu_seconds < 0.8 * rates[-2].cpu_seconds
        ):
            rates.append(self.background(2))
        return rates[-1]


def cpu_seconds(pid):
    """The CPU time of a process, of its living children, and of those that it has waited for."""
    try:
        # This is the clock that clock_getcpuclockid(3) gives. It counts nanoseconds, and not ticks.
        own = time.clock_gettime((~pid << 3) | 2)
        ended_ticks = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[13:15]
    except OSError:
        return 0
    return own + sum(map(int, ended_ticks)) / os.sysconf("SC_CLK_TCK") + sum(map(cpu_seconds, children(pid)))


def children(pid):
    for thread in Path(f"/proc/{pid}/task").glob("*/children"):
        try:
            yield from map(int, thread.read_text().split())
        except OSError:
            continue


class Http:
    """A client of one local port, with a connection for each thread."""

    def __init__(self, port):
        self.port = port
        self.local = threading.local()

    def __reduce__(self):
        return Http, (self.port,)

    def request(self, method, path, body=None, headers=None, retries=1):
        if not hasattr(self.local, "connection"):
            self.local.connection = http.client.HTTPConnection("127.0.0.1", self.port, timeout=600)
        try:
            self.local.connection.request(method, path, body, headers or {})
            reply = self.local.connection.getresponse()
            text = reply.read()
        except ConnectionError:
            # A server closes connections that have been idle.
            del self.local.connection
            if retries == 0:
                raise
            return self.request(method, path, body, headers, retries - 1)
        if reply.status != 200:
            raise RuntimeError(f"{reply.status} {text[:600].decode(errors='replace')}")
        return text
