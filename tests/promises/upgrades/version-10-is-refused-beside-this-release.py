"""P65: a node of this release does not run beside nodes that still use version 10, and says what to do. Its folder can go
back. Once all nodes have this release, the cluster has every row and is at its version.

EARLIER names the binary of 02dc40cf. With BETWEEN as that of bb7305f1, the cluster has rolled to that and was never
finalized. CONTROL=1 upgrades no node alone.
"""
from _refusal import is_refused_beside
from lab import case


@case
def _():
    is_refused_beside(10)
