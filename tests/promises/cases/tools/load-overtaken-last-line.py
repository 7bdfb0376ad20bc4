"""P56: of two loads of a growing file, the one that is overtaken does not save its unended last line a second time."""
# Nightly: it is a race.
import itertools
import time

from _tools import count, must, relay, tool
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (n INT)")
        (shorter := c.folder / "log.csv").write_text("n\n1\n2\n3")
        (longer := c.folder / "later.csv").write_text("n\n1\n2\n3\n4\n")
        must(c, "load", "t", longer, "--as", "log.csv")
        listings = itertools.count()
        # The first listing is that of the moment before the other load, and the refusal is slow.
        def on_reply(request, reply):
            time.sleep(1 if request else 0)
            return b"" if b'"digest"' in reply and next(listings) == 0 else reply
        _, said = tool(c, "load", "t", shorter, url=relay(c, on_reply))
        time.sleep(2)
        demand(count(c, "t") == 4, f"the table has {count(c, 't')} rows of a file of 4: {said}")
