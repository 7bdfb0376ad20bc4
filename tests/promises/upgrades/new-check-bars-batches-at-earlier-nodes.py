"""P6, P10, D81: before `finalize`, a CHECK that an upgraded gateway takes lets good batches in at every node. Its refusal will do.

EARLIER names the binary of f9352a16. CONTROL=1 writes the array out.
"""
import os

import lab
from lab import Cluster, case, demand

THIS, EARLIER = lab.BINARY, os.path.realpath(os.environ["EARLIER"])
LIMITS = "ARRAY[5, 2]" if os.environ.get("CONTROL") else "ARRAY[5] || ARRAY[2]"


@case
def _():
    lab.BINARY = EARLIER
    with Cluster(3) as c:
        assert c.healthy()
        c.kill("n0")
        lab.BINARY = THIS
        c.start("n0")
        assert c.healthy()
        status, reply = c.ask(f"CREATE TABLE t (n INT CHECK (n < ANY ({LIMITS})))")
        if status != 200:
            assert reply["error"]["code"] == "unsupported", reply
            return
        replies = {node: c.call("PUT", f"/v1/tables/t/batches/{node}/1", "n\n1\n", node=node, content_type="text/csv") for node in c.nodes}
        refused = {node: reply["error"]["message"] for node, (status, reply) in replies.items() if status != 200}
        demand(not refused, f"a good batch is refused: {refused}")
