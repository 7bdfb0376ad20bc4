"""P42, P46: however many queries the ledger's leader is asked, it stays the leader, and saving goes on through the others.

Many connections ask without a pause, half of them at an earlier snapshot. CONTROL=1 sends them to a gateway that does not lead.
"""
import contextlib
import json
import multiprocessing
import re
import resource
import selectors
import socket
import time

from lab import Cluster, case, demand
from _overload import CONTROL

CONNECTIONS, PIPELINED, SECONDS = 1500, 200, 10
SQL = "SELECT meter, sum(wh) FROM r GROUP BY meter"


def flood(address, snapshot, received):
    host, port = address.split(":")
    ready = selectors.DefaultSelector()
    for nth in range(CONNECTIONS):
        body = json.dumps({"sql": SQL} | ({"as_of": snapshot} if nth % 2 else {}))
        request = f"POST /v1/query HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\nContent-Length: {len(body)}\r\n\r\n{body}"
        connection = socket.create_connection((host, port))
        connection.setblocking(False)
        ready.register(connection, selectors.EVENT_READ, request.encode())
    for key in ready.get_map().values():
        key.fileobj.send(key.data * PIPELINED)
    while True:
        for key, _ in ready.select():
            with contextlib.suppress(BlockingIOError):
                received.value += key.fileobj.recv(1 << 20).count(b"HTTP/1.1 200")


@case
def _():
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    with Cluster(3, threads=1) as c:
        c.sql("CREATE TABLE r (meter BIGINT, wh BIGINT)")
        snapshot = c.save("r", "first", 0, "meter,wh\n" + "".join(f"{meter},1\n" for meter in range(200)))["snapshot"]
        assert c.healthy()
        leader = c.state()["ledger_leader"]
        writer, bystander = (node for node in c.nodes if node != leader)
        elections = lambda: int(re.search(r"\ntallyfold_ledger_elections_total (\d+)", c.insist("GET", "/metrics", node=writer))[1])
        before, received = elections(), multiprocessing.Value("q", 0, lock=False)
        flooded = c.nodes[bystander if CONTROL else leader]["http"]
        clients = multiprocessing.get_context("fork").Process(target=flood, args=(flooded, snapshot, received), daemon=True)
        clients.start()
        end, saved = time.monotonic() + SECONDS, 0
        while time.monotonic() < end:
            c.save("r", "live", saved, "meter,wh\n0,1\n", node=writer)
            saved += 1
            time.sleep(0.2)
        was_flooding, held = clients.is_alive(), elections() - before
        clients.kill()
        print(f"{received.value} answers, {saved} batches and {held} elections in {SECONDS} s")
        assert was_flooding and received.value > CONNECTIONS / 4
        demand(held == 0, f"the flood caused {held} elections")
        demand(c.rows("SELECT sum(wh)::BIGINT FROM r", writer) == [[200 + saved]], "a batch is missing")
