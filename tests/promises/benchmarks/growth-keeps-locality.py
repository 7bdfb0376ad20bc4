"""After the workers have been doubled, new rows are spread evenly, and three queries over a window that begins after the growth move
at most three times the bytes that they did before. Each alone may move four times, as it now calls three other workers and not one.
KEYED=1 gives the table a primary key."""
import os

from _fleet import Fleet

from lab import Cluster, case, demand, until

WINDOW = 4


@case
def _():
    with Cluster(6) as c:
        fleet = Fleet(c, 1000, meters=200, keyed=bool(os.environ.get("KEYED")))

        def measure(name):
            rows = fleet.partition_rows()
            for _ in range(WINDOW):
                fleet.send_round(threads=16)
            first, again, rows = fleet.bytes_moved(WINDOW), fleet.bytes_moved(WINDOW), fleet.partition_rows() - rows
            print(f"{name}, the partitions' new rows: {rows}\n  bytes of the first queries: {first}\n  bytes of the next: {again}")
            return again, rows

        before, _ = measure("before")
        c.cli("up", "--nodes", "12")
        demand(until(lambda: len(fleet.partition_rows()) == 4, 60) and c.healthy(), "the new workers got no partitions")
        # Producers move within two rounds, and their keys are handed over after three more.
        for _ in range(7):
            fleet.send_round(threads=16)
        after, rows = measure("after")
        fleet.bytes_moved(len(fleet.sums))
        print(f"  bytes of a window across the growth: {fleet.bytes_moved(len(fleet.sums))}")
        dearer = max(after[name] / before[name] for name in before)
        together = sum(after.values()) / sum(before.values())
        demand(rows.max() <= 1.5 * rows.mean(), f"the fullest partition gets {rows.max() / rows.mean():.2f} means")
        demand(together <= 3 and dearer <= 4, f"the queries move {together:.1f} times the bytes, and one of them {dearer:.1f} times")
