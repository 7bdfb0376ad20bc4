"""P32, X41: an order to readmit that nothing needed does not bring erased rows back on a later day.

A `readmit` file is left in a sound folder. After a restart, all replicas get back their segments from before an erasure.
CONTROL=1 leaves no such file.
"""
# Nightly: it takes longer than a few seconds.
import time

from lab import Cluster, case, demand, until
from _replicas import CONTROL, answer, files, flushed, is_erased, noise


@case
def _():
    with Cluster(3, erase_within_ms=3000) as c:
        c.sql("CREATE TABLE t (id BIGINT, v BIGINT)")
        c.save("t", "p", 0, noise(0, 20_000))
        flushed(c)
        old = {path: path.read_bytes() for node in c.nodes for path in files(c, node, "*.segment") + files(c, node, "*.parity")}
        c.kill("n1")
        if not CONTROL:
            (files(c, "n1", "*.segment")[0].parent / "readmit").touch()
        c.start("n1")
        assert c.healthy()
        time.sleep(3)
        c.sql("DELETE FROM t WHERE id = 7")
        assert until(lambda: is_erased(c), 90)
        c.kill(*c.nodes)
        for path, contents in old.items():
            path.write_bytes(contents)
        c.start(*c.nodes)
        status, body = answer(c, "SELECT count(*) FROM t WHERE id = 7", seconds=20)
        demand(status == 503, f"nobody has asked for the erased row, and a count of it gets {status} {body.get('rows')}")
