"""D85, P43: a ledger that says `is damaged, and no other replica has what it lacks` goes on after `accept-loss`, as the
runbook says. One bit of a single node's checkpoint is flipped; NODES=3 flips another bit on each of three voters.
CONTROL=1 flips none."""
# Nightly: it takes longer than a few seconds.
import os
import signal
import subprocess
import time

from _commands import CONTROL, tool
from lab import BINARY, Cluster, case, demand, until


def start_stopped(c):
    for node in c.nodes:
        if not c.alive(node):
            with open(c.folder / node / "node.log", "a") as log:
                c.nodes[node]["pid"] = subprocess.Popen([BINARY, "node", "--config", c.folder / node / "node.toml"], stderr=log).pid


@case
def _():
    with Cluster(int(os.environ.get("NODES", 1)), erase_within_ms=3000) as c:
        c.sql("CREATE TABLE t (n INT)")
        for seq in range(20):
            c.save("t", "p", seq, f"n\n{seq}\n")
        # An erasure has the ledger make a checkpoint and shorten its log, as it does anyway after some minutes.
        c.sql("DELETE FROM t WHERE n = 0")
        assert until(lambda: c.rows("SELECT bool_and(done) FROM system.erasures") == [[True]], 60)
        time.sleep(3)
        c.signal(signal.SIGTERM, *c.nodes)
        assert until(lambda: not any(map(c.alive, c.nodes)), 30)
        for nth, node in enumerate([] if CONTROL else c.nodes):
            head = next(c.data(node).glob("ledger/*/head"))
            data = bytearray(head.read_bytes())
            data[len(data) * (nth + 1) // 4] ^= 1
            head.write_bytes(data)

        said = None
        for _ in range(4):
            start_stopped(c)
            time.sleep(5)
            status, answer = c.ask("SELECT count(*) FROM t", timeout_ms=8000)
            if status == 200:
                return demand(answer["rows"] == [[19]] or answer.get("given_up"), f"it answers {answer['rows']}, and names no loss")
            said = [tool(c, "cluster accept-loss", url=f"http://{it['http']}", seconds=20) for it in c.nodes.values()][0]
        demand(False, f"no row is served: {answer['error']['message']}; accept-loss gives {said}")
