"""P1, P49: a worker loses power some seconds after a batch, and is replaced. Beyond `detailed_batches`, its copy
still comes back when the holders have lost theirs. CONTROL=1 only kills it."""
# Nightly: it takes longer than a few seconds.
import time

from lab import case
from _disks import Disks
from _outlined import FORMER, demand_it_back, outlining_cluster, save_on_its_word
from _replicas import CONTROL


@case
def _():
    with outlining_cluster() as c:
        disks = Disks(c)
        try:
            save_on_its_word(c)
            time.sleep(3)
            (c.kill if CONTROL else disks.lose_power)(FORMER)
            demand_it_back(c)
        finally:
            disks.close()
