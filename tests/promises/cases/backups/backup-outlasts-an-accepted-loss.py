"""P53, P54: a backup during which the ledger forgets its snapshot has the rows and the offsets of one history.
CONTROL=1 begins it after `accept-loss`."""
# Nightly: it takes longer than a few seconds.
import shutil
import signal
import subprocess
import time

from _backups import CONTROL, command, must, relay
from lab import Cluster, case, demand, until


def stop(c):
    c.signal(signal.SIGTERM, *c.nodes)
    assert until(lambda: not any(map(c.alive, c.nodes)), 30)


@case
def _():
    with Cluster(4) as c, Cluster(1) as empty:
        def append(seq):
            return c.save("t", "p", f"{seq}?from_offset={seq - 1}", f"n\n{seq}\n")["snapshot"]

        def freeze_at_first_part(path, _):
            if is_first := path == "/v1/backup/parts" and not frozen:
                backup.send_signal(signal.SIGSTOP)
                frozen.append(path)
            return is_first

        voters, folder, frozen = ["n0", "n1", "n2"], c.folder / "backup", []
        c.sql("CREATE TABLE t (n INT)")
        c.sql("CREATE TABLE live (n INT)")
        append(1)
        assert c.healthy()
        stop(c)
        for node in voters:
            shutil.copytree(c.data(node), c.folder / f"{node}.old")
        c.cli("up")
        last = max(map(append, range(2, 101)))
        backup = subprocess.Popen(command(c, "backup", "--to", folder, url=relay(c, freeze_at_first_part)))
        try:
            assert until(lambda: frozen, 30)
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
            while c.save("live", "q", seq, "n\n1\n")["snapshot"] < last + 20:
                seq += 1
            backup.send_signal(signal.SIGKILL if CONTROL else signal.SIGCONT)
            if backup.wait(100) != 0:
                must(c, "backup", "--to", folder)
        finally:
            backup.kill()
        must(empty, "restore", "--from", folder)
        rows = empty.rows("SELECT count(*) FROM t")[0][0]
        status, reply = empty.call("PUT", f"/v1/tables/t/batches/p/{rows + 1}?from_offset={rows}", "n\n0\n", content_type="text/csv")
        demand(status == 200, f"the backup has the first {rows} batches of a log, and the next gets {status} {reply}")
