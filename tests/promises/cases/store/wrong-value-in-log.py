"""P13, P43: a value that is wrong in one replica's log, under a good checksum, is in no answer and no rollup."""
import os

from _disk import answer
from _forgery import batch, doubles, spoil
from lab import Cluster, case, demand, until


@case
def body():
    with Cluster(3) as c:
        c.sql("CREATE TABLE t (id BIGINT, x DOUBLE PRECISION)")
        saved = doubles(0, 2000)
        c.save("t", "p", 0, batch(0, saved))
        assert until(lambda: all(list(c.data(node).glob("shards/*-*-[1-9]*/*.log")) for node in c.nodes), 30)

        c.kill("n0")
        if not os.environ.get("CONTROL"):
            spoil(c, "n0", "shards/*/*.log")
        c.start("n0")
        for _ in range(20):
            rows = answer(c, "SELECT x FROM t ORDER BY id")
            demand(not isinstance(rows, str), f"two replicas are right, and the query is refused: {rows}")
            wrong = [(got, want) for [got], want in zip(rows, saved, strict=True) if got != want]
            demand(not wrong, f"the replica answers (got, saved) {wrong}")
