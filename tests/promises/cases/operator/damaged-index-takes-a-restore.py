"""P43: a bit flips in each file of the ledger's index on every replica, of one node and of three. The cluster goes on by
itself with all its batches. CONTROL=1 flips none."""
# Nightly: it takes longer than a few seconds.
import signal
import time

from _commands import CONTROL
from lab import Cluster, case, demand, until


@case
def _():
    for nodes, pattern in [(1, "tables/*"), (1, "current"), (3, "**/*")]:
        with Cluster(nodes, erase_within_ms=3000) as c:
            c.sql("CREATE TABLE t (n INT)")
            for seq in range(20):
                c.save("t", "p", seq, f"n\n{seq}\n")
            # An erasure has the ledger make a checkpoint and shorten its log, as it does anyway after some minutes.
            c.sql("DELETE FROM t WHERE n = 0")
            assert until(lambda: c.rows("SELECT bool_and(done) FROM system.erasures") == [[True]], 60)
            time.sleep(3)
            c.signal(signal.SIGTERM, *c.nodes)
            assert until(lambda: not any(map(c.alive, c.nodes)), 30)
            indexes = [it.parent for node in c.nodes for it in c.data(node).glob("ledger/*/index-*/current")]
            for file in [it for index in indexes for it in index.glob(pattern) if it.is_file() and not CONTROL]:
                data = bytearray(file.read_bytes())
                data[len(data) // 20] ^= 1
                file.write_bytes(data)
            c.start(*c.nodes)
            c.healthy(40)
            _, answer = c.ask("SELECT count(*) FROM t", timeout_ms=8000)
            demand(answer.get("rows") == [[19]] and not answer.get("given_up"), f"with {pattern} damaged on {nodes}, it answers {answer}")
            demand(c.save("t", "p", 5, "n\n5\n")["duplicate"], "a batch counts twice")
