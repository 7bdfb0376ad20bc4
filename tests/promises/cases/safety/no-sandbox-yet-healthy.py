"""P44: a cluster that can answer no query says why, in its status and in its log, and is not called healthy."""
# Nightly: it takes longer than a few seconds.
import os
import pathlib
import resource
import signal
import time

from lab import Cluster, case, demand, until


@case
def _():
    with Cluster(1) as c:
        c.sql("SELECT 1")
        c.healthy()
        pid = c.nodes["n0"]["pid"]
        usual = resource.prlimit(pid, resource.RLIMIT_NOFILE)

        def is_refused():
            for task in pathlib.Path(f"/proc/{pid}/task").iterdir():
                for child in (task / "children").read_text().split():
                    os.kill(int(child), signal.SIGKILL)
            time.sleep(0.5)
            taken = set(map(int, os.listdir(f"/proc/{pid}/fd")))
            free = [fd for fd in range(len(taken) + 3) if fd not in taken]
            # Enough for a connection, and too few for a process.
            resource.prlimit(pid, resource.RLIMIT_NOFILE, (free[2], usual[1]))
            return c.ask(f"SELECT {time.time()} ORDER BY 1")[0] == 429

        assert until(is_refused, 20)
        status = c.state()
        demand(not status["healthy"], "no query can be answered, and the cluster is called healthy")
        demand("open files" in str(status["problems"]), f"the problems do not say why: {status['problems']}")
        demand("cannot start processes" in c.log("n0"), "the log does not say why")
        resource.prlimit(pid, resource.RLIMIT_NOFILE, usual)
        demand(c.healthy(), "it stays unhealthy afterwards")
