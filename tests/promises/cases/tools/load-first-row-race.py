"""P56: two loads of a new file begin at once, while its first row is half written. That row counts once, or one of them is refused."""
import threading

from _tools import must, relay, tool
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (meter INT, kwh INT)")
        (file := c.folder / "log.csv").write_text("meter,kwh\n7,12")
        has_begun = threading.Event()

        # The first load has listed the batches, and its first one is slow on the way.
        def on_request(body):
            if body.startswith(b"\xff\xff\xff\xff") and not has_begun.is_set():
                has_begun.set()
                file.write_text("meter,kwh\n7,1250\n8,3\n")
                must(c, "load", "t", file)
            return body

        _, said = tool(c, "load", "t", file, url=relay(c, on_request=on_request))
        assert has_begun.is_set(), said
        tool(c, "load", "t", file, "--as", "log.csv")
        rows = c.rows("SELECT * FROM t ORDER BY 1, 2")
        demand(rows == [[7, 1250], [8, 3]], f"the table has {rows}: {said}")
