"""P43, P44: whichever nodes stay dead after a power loss, a majority of the voters serves, unaided or at the operator's word.

Where it waits, it says for whom and answers nothing. Nothing is lost. CONTROL=1 leaves no node dead.
"""
# Nightly: it takes longer than a few seconds.
import subprocess
import time

from _ledger import CONTROL, count, fill
from lab import BINARY, Cluster, case, demand, until


def stories(c):
    """Who stays dead, and whether the others must wait for the operator. The gateway n0 always returns."""
    state = c.state()
    workers = {it["id"] for it in state["nodes"] if not it["voter"]}
    partitions = [sorted(workers.intersection(it["replicas"])) for it in state["partitions"]]
    site = [it["id"] for it in state["nodes"] if it["site"] == "s2"]
    yield [it[0] for it in partitions if it][:3], False
    yield next(it[:2] for it in partitions if len(it) >= 2), True
    yield site, True
    yield [*site, min(workers.difference(site))], True


@case
def _():
    with Cluster(15) as c:
        c.sql("CREATE TABLE t (v INT) WITH (placement = 'scattered')")
        fill(c, "t", range(20))
        assert c.healthy()
        for nth, (dead, waits) in enumerate([([], False)] if CONTROL else stories(c)):
            c.kill(*c.nodes)
            c.start(*(node for node in c.nodes if node not in dead))
            if waits:
                demand(not until(lambda: isinstance(count(c, "t"), int), 20), f"without {dead} it answers unaided")
                problems = str(c.state()["problems"])
                demand("waits for" in problems and all(node in problems for node in dead), f"without {dead} the status says {problems}")
                word = subprocess.run([BINARY, "cluster", "accept-loss", "--url", c.nodes["n0"]["http"]], capture_output=True, text=True, timeout=120)
                demand(word.returncode == 0, f"without {dead}, accept-loss fails: {word.stderr.strip()}")
            began = time.monotonic()
            demand(until(lambda rows=20 + nth: count(c, "t") == rows, 45), f"without {dead} a query gets {count(c, 't')}")
            print(f"without {dead} it serves {time.monotonic() - began:.1f} s after {'accept-loss' if waits else 'the last start'}")
            fill(c, "t", [20 + nth])
            c.start(*dead)
            demand(c.healthy(), f"it is not healthy after {dead} have returned")
            answer = c.sql("SELECT count(*) FROM t", "n2")
            demand(answer["rows"] == [[21 + nth]] and not answer.get("given_up"), f"nothing was lost, but the answer is {answer}")
