"""P1, D67: after `accept-loss`, a backup does not replace one that has the forgotten batches. It is refused while the
snapshots are behind, but they catch up. CONTROL=1 backs up before they have."""
# Nightly: it takes longer than a few seconds.
import shutil
import signal
import time

from _backups import CONTROL, must, tool
from lab import Cluster, case, demand, until


def stop(c):
    c.signal(signal.SIGTERM, *c.nodes)
    assert until(lambda: not any(map(c.alive, c.nodes)), 30)


@case
def _():
    with Cluster(4) as c, Cluster(1) as empty:
        voters, folder = ["n0", "n1", "n2"], c.folder / "backup"
        c.sql("CREATE TABLE t (n INT)")
        c.sql("CREATE TABLE live (n INT)")
        c.save("t", "p", 0, "n\n0\n")
        assert c.healthy()
        stop(c)
        for node in voters:
            shutil.copytree(c.data(node), c.folder / f"{node}.old")
        c.cli("up")
        last = [c.save("t", "p", seq, f"n\n{seq}\n") for seq in range(1, 101)][-1]["snapshot"]
        must(c, "backup", "--to", folder)
        time.sleep(2)
        stop(c)
        for node in voters:
            shutil.rmtree(c.data(node))
            shutil.copytree(c.folder / f"{node}.old", c.data(node))
        c.start(*c.nodes)
        assert until(lambda: "has forgotten" in str(c.ask("SELECT count(*) FROM t", timeout_ms=3000)), 60), "the ledger did not stop"
        must(c, "cluster accept-loss")
        assert until(lambda: not c.alive("n3"), 30), "the witness did not stop"
        c.start("n3")
        assert c.healthy()

        seq = 0
        while not CONTROL and c.save("live", "q", seq, "n\n1\n")["snapshot"] < last + 20:
            seq += 1
        code, _ = tool(c, "backup", "--to", folder)
        must(empty, "restore", "--from", folder)
        kept = empty.rows("SELECT count(*) FROM t")[0][0]
        demand(kept == 101, f"the backup had 101 confirmed batches; the next exits with {code} and leaves {kept}")
