"""P51: a statement stops within a second of its timeout, also while it finds the losers of a large batch.

One batch of 14 MB has each of 1.75 million keys twice. After a restart, a lookup of one key has a timeout of 300 ms.
From 1.2 s after its reply on, the node may use half a second of CPU. CONTROL=1 sends the rows in batches of 50,000.
"""
# Nightly: it takes longer than a few seconds.
from _large_batch import cpu_after_timeout
from lab import case, demand


@case
def _():
    status, late = cpu_after_timeout("SELECT meter FROM meters WHERE meter = 7")
    demand(late <= 0.5, f"a lookup got a {status}, and used another {late:.1f} s of CPU from 1.2 s later on")
