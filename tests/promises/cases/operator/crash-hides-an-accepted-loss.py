"""D86, X41: two of three nodes lose their disks while the third is stopped. `accept-loss` is interrupted once the voters
have gone on, and all of them crash. No answer lacks the lost batch without naming a loss. CONTROL=1 lets it finish."""
# Nightly: it takes longer than a few seconds.
import subprocess
import time

from _commands import CONTROL, tool
from lab import BINARY, Cluster, case, demand, until


@case
def _():
    with Cluster(3) as c:
        c.sql("CREATE TABLE t (n INT)")
        c.save("t", "p", 1, "n\n1\n")
        assert c.healthy()
        c.kill("n2")
        c.save("t", "p", 2, "n\n2\n")
        c.kill("n0", "n1")
        c.wipe("n0")
        c.wipe("n1")
        c.start(*c.nodes)
        assert until(lambda: "waits for n0, n1" in str(c.ask("SELECT * FROM t", "n2", timeout_ms=3000)), 60), "the ledger does not wait"
        command = subprocess.Popen([BINARY, "cluster", "accept-loss", "--url", f"http://{c.nodes['n0']['http']}"], stderr=subprocess.DEVNULL)
        while command.poll() is None and (CONTROL or "waits no longer" not in c.log("n1")):
            pass
        c.pause("n0")
        command.kill()
        time.sleep(4)
        c.kill(*c.nodes)
        c.start(*c.nodes)

        def answered():
            status, answer = c.ask("SELECT count(*) FROM t", "n2", timeout_ms=3000)
            if "accept-loss" in str(answer):
                tool(c, "cluster accept-loss")
            return status == 200 and answer
        answer = until(answered, 60)
        demand(answer["rows"] == [[2]] or answer.get("given_up"), f"2 batches were confirmed; the answer is {answer['rows']}, and names no loss")
