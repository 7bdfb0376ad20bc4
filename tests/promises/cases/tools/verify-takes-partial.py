"""P57: `verify` does not pass an answer that lacks batches, unless it was told to. A relay falsifies it."""
import json

from _tools import relay, tool
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        def falsify(request, reply):
            if b"count" not in request:
                return reply
            missing = [{"partition": partition, "after": 0, "table": "t"} for partition in range(256)]
            return json.dumps(json.loads(reply) | {"rows": [[0]], "complete": False, "missing": missing}).encode()

        c.sql("CREATE TABLE t (n INT)")
        c.save("t", "p", 1, "n\n1\n")
        code, said = tool(c, "verify", "SELECT count(*) FROM t", url=relay(c, falsify))
        demand(code == 1, f"verify exits with {code} on a count of 0 over one row: {said}")
