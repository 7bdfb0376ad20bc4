"""P46, D76: a gateway that is slow, as one is that has just returned or thawed, holds up no other's dashboards. CONTROL=1 leaves it at full speed."""
# Nightly: it has a tight deadline, and takes half a minute.
import concurrent.futures
import itertools
import time

from lab import Cluster, case, demand
from _overload import CONTROL

DASHBOARD = "SELECT district, count(*) FROM r GROUP BY 1"


@case
def _():
    with Cluster(15) as c, concurrent.futures.ThreadPoolExecutor(16) as pool:
        c.sql("CREATE TABLE r (district INT) WITH (placement = 'scattered')")
        c.sql(f"CREATE MATERIALIZED VIEW v AS {DASHBOARD}")
        # The first gateway is the hub. After a restart another leads the ledger.
        c.kill("n0")
        c.save("r", "first", 0, "district\n0\n", "n1")
        c.start("n0")
        assert c.healthy() and c.state()["ledger_leader"] != "n0"
        c.sql(DASHBOARD)
        end = time.monotonic() + 20

        def feed(producer):
            for seq in itertools.takewhile(lambda _: time.monotonic() < end, itertools.count()):
                c.save("r", producer, seq, f"district\n{seq % 10}\n", "n1")

        def look(node):
            waits = []
            while (began := time.monotonic()) < end:
                c.sql(DASHBOARD, node)
                waits.append(time.monotonic() - began)
            return waits

        feeds, looks = [pool.submit(feed, producer) for producer in range(12)], [pool.submit(look, node) for node in ("n1", "n2")]
        while not CONTROL and time.monotonic() < end:
            c.pause("n0")
            time.sleep(0.2)
            c.resume("n0")
            time.sleep(0.001)
        [it.result() for it in feeds]
        slow = [round(wait, 2) for it in looks for wait in it.result() if wait > 0.3]
        demand(len(slow) <= 2, f"{len(slow)} dashboards of other gateways were slow: {slow[:10]} s")
