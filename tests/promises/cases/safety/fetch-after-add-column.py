"""P45, P51: fetching a batch from before ADD COLUMN must keep a node within its memory, also after a DELETE."""
# Nightly: the peak of its memory varies with the timing.
import http.client

from _safety import CONTROL, Watch
from lab import Cluster, case, demand


def first_status(c):
    """The reply has gigabytes of NULLs, and is left unread."""
    connection = http.client.HTTPConnection(c.nodes["n0"]["http"], timeout=35)
    try:
        connection.request("GET", "/v1/tables/t/batches/p/1")
        return connection.getresponse().status
    except OSError:
        return 0


@case
def _():
    with Cluster(1) as c, Watch(c) as watch:
        c.sql("CREATE TABLE t (x INT)")
        c.save("t", "p", 1, "x\n" + "".join(f"{n // 1000}\n" for n in range(900_000)))
        c.sql("ALTER TABLE t " + ", ".join(f"ADD COLUMN c{n} BIGINT" for n in range(2 if CONTROL else 250)))
        c.sql("DELETE FROM t WHERE x = 3")
        status = first_status(c)
        watch.demand("one fetch of a batch of 4 MB")
        demand(status in (200, 413, 429), f"the fetch got {status}")
