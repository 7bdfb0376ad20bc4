"""P13, P43: a value that is wrong on one replica, under a good checksum, is in no answer, not even before that replica's audit."""
# Nightly: it takes longer than a few seconds.
import os

from _disk import answer, flushed
from _forgery import batch, doubles, spoil
from lab import Cluster, case, demand


@case
def body():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (id BIGINT, x DOUBLE PRECISION)")
        saved = [doubles(seq, 2000) for seq in range(10)]
        for seq, values in enumerate(saved):
            c.save("t", "p", seq, batch(seq, values))
        flushed(c)

        c.kill("n0")
        if not os.environ.get("CONTROL"):
            spoil(c, "n0", "*.segment")
        c.start("n0")
        rows = answer(c, "SELECT x FROM t ORDER BY id", 15)
        right = [[value] for values in saved for value in values]
        wrong = [] if isinstance(rows, str) else [(got, want) for got, want in zip(rows, right, strict=True) if got != want]
        demand(not wrong, f"the replica answers (got, saved) {wrong}")
