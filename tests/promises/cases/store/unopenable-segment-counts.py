"""P44, P50: a segment that can no longer be opened is replaced, although no query asks for it."""
# Nightly: it takes longer than a few seconds.
from _disk import csv, files, flushed, noise
from lab import Cluster, case, demand, until


@case
def _():
    with Cluster(3) as c:
        c.sql("CREATE TABLE t (id BIGINT, v BIGINT)")
        for seq in range(10):
            c.save("t", "p", seq, csv("id,v", noise(seq)))
        flushed(c)
        spoiled = files(c, "n2", "*.segment")
        for segment in spoiled:
            segment.unlink()
            segment.symlink_to(segment.name)
        is_replaced = until(lambda: not any(segment.is_symlink() for segment in spoiled), 90)
        demand(is_replaced, f"after 90 s n2 still goes by files that it cannot open, and healthy is {c.state()['healthy']}")
