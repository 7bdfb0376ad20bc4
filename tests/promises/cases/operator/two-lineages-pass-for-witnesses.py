"""B1, P43, D86: two voters lose all but their shards, and the third has missed a batch. No answer lacks that batch
without naming a loss. CONTROL=1 leaves their high-water marks."""
# Nightly: it takes longer than a few seconds.
import shutil
import subprocess
import time

from _commands import CONTROL
from lab import BINARY, Cluster, case, demand, until


@case
def _():
    with Cluster(3) as c:
        c.sql("CREATE TABLE t (n INT)")
        c.save("t", "p", 1, "n\n1\n")
        assert c.healthy()
        c.kill("n0")
        c.save("t", "p", 2, "n\n2\n", node="n2")
        time.sleep(2)
        c.kill("n1", "n2")
        for node in "n1", "n2":
            for name in ["ledger", "witness"][:2 - CONTROL]:
                shutil.rmtree(c.data(node) / name)

        def settled():
            for node in c.nodes:
                if not c.alive(node):
                    c.nodes[node]["pid"] = subprocess.Popen([BINARY, "node", "--config", c.folder / node / "node.toml"], stderr=subprocess.DEVNULL).pid
            status, answer = c.ask("SELECT count(*) FROM t", timeout_ms=2000)
            return (status == 200 or "accept-loss" in str(answer)) and answer
        answer = until(settled, 60)
        demand("error" in answer or answer["rows"] == [[2]] or answer.get("given_up"), f"2 batches were confirmed; the answer is {answer.get('rows')}, and names no loss")
