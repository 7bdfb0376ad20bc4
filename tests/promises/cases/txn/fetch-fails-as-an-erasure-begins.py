"""P8: a healthy cluster serves a batch, also at the moment when an erasure begins. It is a race, so a run may miss it."""
# Nightly: it takes longer than a few seconds.
import concurrent.futures
import time

from lab import Cluster, case, demand


@case
def main():
    with Cluster(6, erase_within_ms=3000) as c:
        c.sql("CREATE TABLE t (m INT PRIMARY KEY, n INT)")
        for producer in range(4):
            c.save("t", f"p{producer}", 1, "m,n\n" + "".join(f"{producer * 1000 + m},1\n" for m in range(1000)))
        c.save("t", "fix", 1, "m,n\n" + "".join(f"{m},2\n" for m in range(0, 4000, 2)))
        deadline = time.monotonic() + 50

        def fetch(node):
            while time.monotonic() < deadline:
                status, body = c.call("GET", "/v1/tables/t/batches/fix/1", node=node)
                demand("no good copy" not in str(body), f"a fetch gets {status} {body}")

        with concurrent.futures.ThreadPoolExecutor(3) as pool:
            fetches, meter = [pool.submit(fetch, f"n{n}") for n in range(3)], 0
            while not any(it.done() for it in fetches):
                meter += 2
                c.sql(f"DELETE FROM t WHERE m = {meter}")
                time.sleep(0.4)
            [it.result() for it in fetches]
