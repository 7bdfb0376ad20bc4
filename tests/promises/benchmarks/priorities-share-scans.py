"""While scans wait, a token of high priority gets at least twice as many as one of normal priority, and that one twice as many as one of
low priority, which still gets some. CONTROL=1 gives all three the same."""
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor

from lab import Cluster, case, demand

PRIORITIES, CLIENTS, SECONDS = ("low", "normal", "high"), 12, 20


@case
def _():
    with Cluster(3, "--secure") as c:
        c.sql("CREATE TABLE t (n BIGINT)")
        for part in range(8):
            c.sql(f"INSERT INTO t SELECT g * g + {part} FROM generate_series(1::bigint, 500000) g")

        def issue(name):
            priority = "normal" if os.environ.get("CONTROL") else name
            return c.insist("POST", "/v1/tokens", {"name": name, "rights": ["read"], "priority": priority})["token"]
        tokens, end = list(map(issue, PRIORITIES)), time.monotonic() + SECONDS

        def answered(token):
            count = 0
            while time.monotonic() < end:
                status, _ = c.ask(f"SELECT sum(n % {random.randrange(2, 1 << 20)}) FROM t", token=token, cache=False)
                count += status == 200 and time.monotonic() < end
            return count
        counts = list(ThreadPoolExecutor(3 * CLIENTS).map(answered, tokens * CLIENTS))
        low, normal, high = (sum(counts[nth::3]) for nth in range(3))
        print(said := f"scans answered in {SECONDS} s: {low} of low priority, {normal} of normal and {high} of high")
        demand(0 < 4 * low <= 2 * normal <= high, said)
