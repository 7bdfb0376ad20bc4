"""P44: of three nodes, one is away for over a minute, a second dies, and the first returns. The two serve at the operator's word.

Nothing is lost, and the dead one may return. CONTROL=1 lets the first be away for 5 s only, and needs no operator.
"""
# Nightly: it takes longer than a few seconds.
import subprocess
import time

from _ledger import CONTROL, count, fill
from lab import BINARY, Cluster, case, demand, until


@case
def _():
    with Cluster(3) as c:
        c.sql("CREATE TABLE t (v INT)")
        assert c.healthy()
        c.pause("n2")
        time.sleep(5 if CONTROL else 70)
        fill(c, "t", range(5))
        c.kill("n1")
        c.resume("n2")
        if not until(lambda: count(c, "t") == 5, 15):
            problems = c.state()["problems"]
            demand("accept-loss" in str(problems), f"the status does not say what ends the wait: {problems}")
            word = subprocess.run([BINARY, "cluster", "accept-loss", "--url", c.nodes["n0"]["http"]], capture_output=True, text=True, timeout=120)
            demand(word.returncode == 0, f"accept-loss fails: {word.stderr.strip()}")
        demand(until(lambda: count(c, "t") == 5, 45), f"a query gets {count(c, 't')}")
        fill(c, "t", [5])
        c.start("n1")
        demand(c.healthy(), "it is not healthy after the dead node has returned")
        answer = c.sql("SELECT count(*) FROM t", "n1")
        demand(answer["rows"] == [[6]] and not answer.get("given_up"), f"nothing was lost, but the answer is {answer}")
