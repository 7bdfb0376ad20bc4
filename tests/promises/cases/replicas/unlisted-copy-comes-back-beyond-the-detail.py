"""P1, P49: a worker dies between a batch's copy and its entry, and is replaced. Beyond `detailed_batches`, its copy
still comes back when the holders have lost theirs. CONTROL=1 lets it write the entry first."""
# Nightly: it takes longer than a few seconds.
import time

from lab import case
from _outlined import FORMER, demand_it_back, outlining_cluster, save_on_its_word
from _replicas import CONTROL


@case
def _():
    with outlining_cluster() as c:
        save_on_its_word(c)
        time.sleep(3 * CONTROL)
        c.kill(FORMER)
        demand_it_back(c)
