"""P13, P43: a value that is wrong under a good checksum is in no answer, also in a batch that an erasure has trimmed.

Other damage to its unit has voided the unit's hash, so only a digest of the batch itself can show it.
"""
import os

from _forgery import spoil_beside_damage, trimmed_table
from lab import Cluster, case, demand


@case
def body():
    with Cluster(3, erase_within_ms=3000) as c:
        right = [[value] for value in trimmed_table(c)]
        c.kill("n0")
        if not os.environ.get("CONTROL"):
            spoil_beside_damage(c, "n0")
        c.start("n0")
        assert c.healthy()

        rows = c.rows("SELECT x FROM t ORDER BY id")
        wrong = [(got, want) for got, want in zip(rows, right, strict=True) if got != want]
        demand(not wrong, f"the replica answers (got, saved) {wrong[:3]}")
