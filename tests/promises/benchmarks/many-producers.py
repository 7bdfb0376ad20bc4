"""After three batches from each of 150,000 producers (or PRODUCERS), the fullest partition has at most 1.5 times the mean,
and the top meters move under 20 KB, as they do only while nearly every meter lies in one partition."""
import os

from _fleet import Fleet

from lab import Cluster, case, demand


@case
def _():
    with Cluster(18) as c:
        fleet = Fleet(c, int(os.environ.get("PRODUCERS", 150_000)), meters=2)
        for _ in range(3):
            fleet.send_round()
        fleet.bytes_moved(3)
        moved, rows = fleet.bytes_moved(3), fleet.partition_rows()
        print(f"the partitions' rows: {rows}\nbytes moved: {moved}")
        demand(rows.max() <= 1.5 * rows.mean() and moved["top meters"] < 20_000, "the meters are scattered, or the partitions uneven")
