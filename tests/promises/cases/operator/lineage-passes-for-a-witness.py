"""B1, P43, D86: one voter loses its disk, another all but its shards, and the third has missed a batch. No answer lacks
that batch without naming a loss. CONTROL=1 takes the shards too."""
# Nightly: it takes longer than a few seconds.
import shutil
import time

from _commands import CONTROL
from lab import Cluster, case, demand, until


@case
def _():
    with Cluster(3) as c:
        c.sql("CREATE TABLE t (n INT)")
        c.save("t", "p", 1, "n\n1\n")
        assert c.healthy()
        c.kill("n2")
        c.save("t", "p", 2, "n\n2\n")
        time.sleep(3)
        c.kill("n0", "n1")
        c.wipe("n0")
        for name in ["ledger", "witness", "shards"][:2 + CONTROL]:
            shutil.rmtree(c.data("n1") / name)
        c.start("n2", "n0", "n1")

        def settled():
            status, answer = c.ask("SELECT count(*) FROM t", "n2", timeout_ms=3000)
            return (status == 200 or "accept-loss" in str(answer)) and answer
        answer = until(settled, 60)
        demand("error" in answer or answer["rows"] == [[2]] or answer.get("given_up"), f"2 batches were confirmed; the answer is {answer.get('rows')}, and names no loss")
