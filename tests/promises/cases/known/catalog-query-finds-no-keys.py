"""P21, X12: a query about keys finds them or fails. CONTROL=1 asks in SQL that is understood."""
import os

from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        c.sql("CREATE TABLE t (meter INT PRIMARY KEY)")
        value = "conname" if os.environ.get("CONTROL") else "to_jsonb(conname)"
        status, reply = c.ask(f"SELECT {value} FROM pg_constraint WHERE contype = 'p'")
        demand(status == 400 or len(reply["rows"]) == 1, f"a table has a key, and the answer is {reply.get('rows')}")
