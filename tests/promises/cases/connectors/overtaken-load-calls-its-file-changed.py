"""D45, P56: a load that another overtakes does not say that their growing file has changed, and advise a new name."""
from _connectors import CONTROL, must, tool, write
from _tools import relay
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (n INT)")
        must(c, "load", "t", write(c, "log.csv", "n", 1, 2))
        file, due = write(c, "log.csv", "n", 1, 2, 3), [4]

        def overtake(body):
            if due:
                write(c, "log.csv", "n", 1, 2, 3, due.pop())
                if not CONTROL:
                    must(c, "load", "t", file)
            return body
        _, said = tool(c, "load", "t", file, url=relay(c, on_request=overtake))
        demand("since it was loaded" not in said, said)
