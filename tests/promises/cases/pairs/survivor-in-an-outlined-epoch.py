"""P20: a look back at another meter than the erased one is answered, also beyond `detailed_batches`.

Its snapshot lies between the DELETE and its COMMIT. CONTROL=1 keeps the details of all batches.
"""
# Nightly: it takes longer than a few seconds.
import os
import time

from _pairs import await_erasures

from lab import Cluster, case, demand, until


@case
def _():
    detailed = 10**6 if os.environ.get("CONTROL") else 4
    with Cluster(3, erase_within_ms=3000, epoch_batches=8, detailed_batches=detailed) as c, c.pg() as connection:
        def save(seqs):
            return [time.sleep(0.1) or c.save("t", "p", seq, "meter\n7\n8\n")["snapshot"] for seq in seqs][-1]
        c.sql("CREATE TABLE t (meter INT)")
        save(range(3))
        connection.execute("BEGIN; DELETE FROM t WHERE meter = 7")
        snapshot = save(range(3, 40))
        connection.execute("COMMIT")
        save(range(40, 80))
        await_erasures(c)
        time.sleep(15)

        def ask():
            return c.ask("SELECT count(*) FROM t WHERE meter = 8", as_of=snapshot)
        demand(until(lambda: ask()[1].get("rows") == [[40]], 8), f"the look back gets {ask()}")
