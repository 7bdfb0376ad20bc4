"""P59, X35: once `revoke` has returned, the token retracts nothing, even if a worker had handed its requests to a gateway before.

The gateway is frozen amid many such requests. CONTROL=1 lets them end first.
"""
# Nightly: it takes longer than a few seconds.
import concurrent.futures
import time

from _safety import CONTROL, token
from lab import Cluster, case, demand, until

WORKER, GATEWAYS, BATCHES = "n3", ["n0", "n1", "n2"], 200


@case
def _():
    with Cluster(4, "--secure") as c, concurrent.futures.ThreadPoolExecutor(16) as pool:
        # We cannot see which of them the worker asks first.
        for turn, frozen in enumerate(GATEWAYS * 3):
            assert c.healthy()
            t, other = f"t{turn}", next(node for node in GATEWAYS if node != frozen)
            c.sql(f"CREATE TABLE {t} (x INT)")
            list(pool.map(lambda seq: c.save(t, "p", seq, "x\n1\n"), range(BATCHES)))
            stolen = token(c, t, ["remove"])

            def count():
                return c.insist("POST", "/v1/query", {"sql": f"SELECT count(*) FROM {t}"}, node=other)["rows"][0][0]

            replies = [pool.submit(c.call, "DELETE", f"/v1/tables/{t}/batches/p/{seq}", node=WORKER, token=stolen) for seq in range(BATCHES)]
            concurrent.futures.wait(replies if CONTROL else replies[:40])
            time.sleep(0.003 * turn)
            c.pause(frozen, WORKER)
            c.insist("POST", f"/v1/tokens/{t}/revoke", node=other)
            before = count()
            c.resume(frozen)
            until(lambda: count() != before, 2)
            c.resume(WORKER)
            concurrent.futures.wait(replies)
            after = count()
            demand(after == before, f"{before} batches counted after the revoke had returned, and then the token retracted {before - after} of them")
