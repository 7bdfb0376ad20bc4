"""P53, P65: a cluster accepted a loss under 02dc40cf, and restored its table. Its later backups go on after the upgrade.

EARLIER names the binary of 02dc40cf. CONTROL=1 keeps the table that is older than the loss.
"""
import os
import pathlib
import shutil
import subprocess
import sys
import time

import lab
from lab import Cluster, case, demand, until

sys.path.append(str(pathlib.Path(__file__).parents[1] / "cases/backups"))
from _backups import CONTROL, must, tool  # noqa: E402

THIS, EARLIER = lab.BINARY, os.path.realpath(os.environ["EARLIER"])


@case
def _():
    lab.BINARY = EARLIER
    with Cluster(1) as c:
        def start():
            c.nodes["n0"]["pid"] = subprocess.Popen([lab.BINARY, "node", "--config", c.folder / "n0/node.toml"], stderr=subprocess.DEVNULL).pid

        ledger = c.data("n0") / "ledger"
        c.sql("CREATE TABLE t (n INT)")
        c.kill("n0")
        shutil.copytree(ledger, c.folder / "old")
        start()
        c.save("t", "p", 1, "n\n1\n")
        must(c, "backup", "--to", c.folder / "before")
        time.sleep(2)
        c.kill("n0")
        shutil.rmtree(ledger)
        shutil.copytree(c.folder / "old", ledger)
        start()
        assert until(lambda: "has forgotten" in str(c.ask("SELECT * FROM t", timeout_ms=3000)), 60)
        c.call("POST", "/v1/cluster/accept-loss")
        assert until(lambda: not c.alive("n0"), 30)
        start()
        c.insist("POST", "/v1/query", {"sql": "SELECT * FROM t"})
        if not CONTROL:
            c.sql("DROP TABLE t")
            must(c, "restore", "--from", c.folder / "before")
        for _ in range(2):
            must(c, "backup", "--to", c.folder / "nightly")

        c.kill("n0")
        lab.BINARY = THIS
        start()
        c.insist("POST", "/v1/query", {"sql": "SELECT * FROM t"})
        code, said = tool(c, "backup", "--to", c.folder / "nightly")
        demand(code == 0, f"nothing was forgotten since the last backup, but the next says: {said}")
