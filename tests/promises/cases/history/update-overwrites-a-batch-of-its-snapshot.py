"""P63: an UPDATE and a batch race for one key. Whichever is first, the batch's value stays, with or without the UPDATE's 1 on top.

The two must reach the ledger in one entry, so its leader stutters. CONTROL=1 sends each batch before its UPDATE.
"""
# Nightly: it takes longer than a few seconds.
import concurrent.futures
import os
import random
import time

from lab import Cluster, case, demand

TABLES = 9
KEYS = ["PRIMARY KEY (k))", "PRIMARY KEY (k)) WITH (time_column = 'ts')", "PRIMARY KEY (k, ts)) WITH (time_column = 'ts')"]
SECONDS = 60


def race(c, table, key, pool, deadline):
    """How many races ended in one snapshot, and the first that went wrong."""
    c.sql(f"CREATE TABLE {table} (k INT, ts TIMESTAMP, v BIGINT, {key}")

    def csv_of(seq):
        return f"k,ts,v\n1,{2026 if '(k, ts)' in key else 2000 + seq % 20}-01-01,{1000 * seq}\n"
    c.save(table, "p", 0, csv_of(0))
    ties, seq, took_s = 0, 0, 0.1
    while time.monotonic() < deadline:
        seq += 1
        updater, saver = random.choices(["n0", "n1", "n2"], k=2)

        def save():
            time.sleep(random.uniform(0, took_s))
            return c.save(table, "p", seq, csv_of(seq), saver)
        saving = pool.submit(save)
        if os.environ.get("CONTROL"):
            saving.result()
        began = time.monotonic()
        updated = c.sql(f"UPDATE {table} SET v = v + 1 WHERE k = 1 RETURNING v", updater)
        took_s = min(time.monotonic() - began, 0.5)
        saved = saving.result()
        ties += saved["snapshot"] == updated["snapshot"]
        (value,), = c.rows(f"SELECT v FROM {table}")
        if value < 1000 * seq:
            return ties, f"in {table}, a batch set {1000 * seq} at snapshot {saved['snapshot']}, an UPDATE made {value} of the older row at {updated['snapshot']}, and that counts"
    return ties, None


@case
def _():
    with Cluster(3) as c, concurrent.futures.ThreadPoolExecutor(2 * TABLES) as pool:
        assert c.healthy()
        leader, deadline = c.state()["ledger_leader"], time.monotonic() + SECONDS
        races = [pool.submit(race, c, f"t{n}", KEYS[n % len(KEYS)], pool, deadline) for n in range(TABLES)]
        while not all(one.done() for one in races):
            c.pause(leader)
            time.sleep(0.03)
            c.resume(leader)
            time.sleep(0.03)
        ties, wrongs = zip(*(one.result() for one in races))
        print(f"{sum(ties)} races ended in one snapshot")
        demand(not any(wrongs), next(filter(None, wrongs), ""))
