"""P46: one of three voters lies 0.7 s of round trip from the others, and the cluster is healthy. When a near one dies, saving goes on.

The documented limit is 1 s. CONTROL=1 makes that round trip 0.1 s.
"""
# Nightly: it takes longer than a few seconds.
import contextlib
import os
import pathlib
import time

from lab import Cluster, case, demand, until
from _ledger import CONTROL, leader, put
from _links import FLAGS, carry, set_round_trip, start_relays

FAR = 2


def is_from_far(port):
    """Whether the far node has opened the connection from this port."""
    rows = map(str.split, pathlib.Path("/proc/net/tcp").read_text().splitlines())
    sockets = {f"socket:[{row[9]}]" for row in rows if row[1].endswith(f":{port:04X}")}
    for path in pathlib.Path("/proc").glob("[0-9]*/fd/*"):
        with contextlib.suppress(OSError):
            if os.readlink(path) in sockets and f"/n{FAR}/" in (path.parent.parent / "cmdline").read_text():
                return True
    return False


async def carry_at_once(reader, writer):
    with contextlib.suppress(OSError):
        while data := await reader.read(1 << 16):
            writer.write(data)
    writer.close()


@case
def _():
    start_relays(3, lambda number, port: carry if number == FAR or is_from_far(port) else carry_at_once)
    with Cluster(3, *FLAGS) as c:
        c.sql("CREATE TABLE t (v INT)")
        assert c.healthy()
        time.sleep(5)  # Just after an election, the voters would all measure their links.
        set_round_trip(0.1 if CONTROL else 0.7)
        time.sleep(10)
        c.save("t", "p", 0, "v\n1\n", f"n{FAR}")
        assert c.healthy()
        first = leader(c)
        print(first, "leads; changes of lease:", [c.log(node).count("round trips between") for node in c.nodes])
        c.kill(min({"n0", "n1"} - {first}))
        time.sleep(2)
        has_saved = until(lambda: put(c, "t", "p/1", "v\n1\n", node=first)[0] == 200, 60)
        demand(has_saved, f"one follower is dead, nothing has been saved for 60 s, and a query gets {c.ask('SELECT count(*) FROM t', first, timeout_ms=10000)}")
        demand(c.insist("POST", "/v1/query", {"sql": "SELECT count(*) FROM t"}, node=first)["rows"] == [[2]], "a confirmed batch does not count")
