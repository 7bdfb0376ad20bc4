"""D58, P21: a zone that a client asks for as it logs in is carried out or refused. This is the greeting that asyncpg sends
for `server_settings={"TimeZone": …}`. CONTROL=1 spells the name in lower case."""
import socket
import struct

from _race import CONTROL
from lab import Cluster, case, demand

GREETING = {"client_encoding": "'utf-8'", "user": "billing", "database": "tallyfold", "timezone" if CONTROL else "TimeZone": "Europe/Berlin"}


def exchange(link, kind, body):
    """The last reply of each kind, until the server is ready or refuses."""
    link.write(kind + struct.pack("!I", len(body) + 4) + body)
    link.flush()
    replies = {}
    while not replies.keys() & {b"Z", b"E"}:
        kind, length = struct.unpack("!cI", link.read(5))
        replies[kind] = link.read(length - 4)
    return replies


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (ts TIMESTAMPTZ, kwh INT)")
        c.sql("INSERT INTO t VALUES ('2026-01-15 12:00+01', 1), ('2026-02-01 00:30+01', 100)")
        link = socket.create_connection(c.nodes["n0"]["pg"].split(":")).makefile("rwb")
        if b"E" in exchange(link, b"", b"\0\3\0\0" + "".join(f"{name}\0{value}\0" for name, value in GREETING.items()).encode() + b"\0"):
            return
        january = int(exchange(link, b"Q", b"SELECT sum(kwh) FROM t WHERE ts >= '2026-01-01' AND ts < '2026-02-01'\0")[b"D"][6:])
        demand(january == 1, f"January in Berlin has 1 kWh, and the answer is {january}, as in UTC")
