"""P61: each key counts once, although a worker was told of a claim that the ledger has forgotten.

A plain worker freezes while its claim of a new meter is synced. All voters go back to disks from before that, and the loss
is accepted. Another producer claims the meter for another partition, and the log grows past the claim. The worker then reads the old reply.
CONTROL=1 leaves the voters their disks.
"""
# Nightly: it is a race.
import shutil
import threading
import time

from lab import Cluster, case, demand, until
from _replicas import CONTROL, answer, listing, preload, put, revive

VOTERS, HEAD = ["n0", "n1", "n2"], "meter,ts,wh\n"
SLOW_SHIM = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int fd) {
    if (!access(getenv("STALL"), F_OK)) close(creat(getenv("STALLED"), 0600)), usleep(100000);
    return syscall(SYS_fdatasync, fd);
}
"""


@case
def _():
    with Cluster(4) as c:
        c.kill(*VOTERS)
        c.start(*VOTERS, env={"LD_PRELOAD": preload(c, SLOW_SHIM), "STALL": str(c.folder / "stall"), "STALLED": str(c.folder / "stalled")})
        assert c.healthy()
        c.sql("CREATE TABLE t (meter INT, ts TIMESTAMP, wh INT, PRIMARY KEY (meter, ts)) WITH (time_column = 'ts')")
        for nth in range(4):
            c.save("t", f"p{nth}", 0, HEAD + f"{100 + nth},2026-01-01,0\n")
        home = {it["producer"]: it["parts"][0]["partition"] for it in listing(c, "t")}
        rival = next(it for it in home if home[it] != home["p0"])
        time.sleep(4)
        # The worker's next poll is held for two seconds, so it does not hear of the claim.
        c.sql("CREATE TABLE u (v INT)")
        time.sleep(0.3)
        c.pause(*VOTERS)
        for node in VOTERS:
            shutil.copytree(c.data(node), c.folder / f"{node}.old")
        c.resume(*VOTERS)
        (c.folder / "stall").touch()
        saving = threading.Thread(target=put, args=(c, "t", "p0/1", HEAD + "7,2026-01-01,10\n", "n3"))
        saving.start()
        while not (c.folder / "stalled").exists():
            time.sleep(0.005)
        time.sleep(0.05)
        c.pause("n3")
        (c.folder / "stall").unlink()
        time.sleep(0.4)
        c.kill(*VOTERS)
        for node in [] if CONTROL else VOTERS:
            shutil.rmtree(c.data(node))
            shutil.copytree(c.folder / f"{node}.old", c.data(node))
        c.start(*VOTERS)
        assert until(lambda: "waits for n3" in str(c.ask("SELECT count(*) FROM t", timeout_ms=2000)), 60)
        c.insist("POST", "/v1/cluster/accept-loss")
        for seq in range(1, 10):
            assert (reply := put(c, "t", f"{rival}/{seq}", HEAD + "7,2026-01-01,20\n"))[0] == 200, reply
        c.resume("n3")
        saving.join()
        # A worker whose feed had brought the claim stops, and sets its rows aside when it is started again.
        until(lambda: revive(c), 5)
        versions = [wh for meter, wh in answer(c, "SELECT meter, wh FROM t")[1]["rows"] if meter == 7]
        demand(len(versions) == 1, f"one reading counts as {versions}")
