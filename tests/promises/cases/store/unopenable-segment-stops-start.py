"""P44: a node with a segment that cannot be opened starts, and fetches those rows again."""
from _disk import csv, files, flushed, noise
from lab import Cluster, case, demand, until


@case
def _():
    with Cluster(3) as c:
        c.sql("CREATE TABLE t (id BIGINT, v BIGINT)")
        for seq in range(10):
            c.save("t", "p", seq, csv("id,v", noise(seq)))
        flushed(c)
        c.kill("n2")
        spoiled = files(c, "n2", "*.segment")
        for segment in spoiled:
            segment.unlink()
            segment.symlink_to(segment.name)
        try:
            c.start("n2")
        except RuntimeError as error:
            demand(False, f"one file keeps the node from starting: {error}")
        demand(until(lambda: not any(segment.is_symlink() for segment in spoiled), 90) and c.healthy(), "the segment is not replaced")
