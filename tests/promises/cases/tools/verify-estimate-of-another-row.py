"""P57: each row must have its own estimate. A relay reverses the rows."""
import json

from _tools import must, relay, tool
from lab import Cluster, case, demand


@case
def _():
    with Cluster(1) as c:
        def falsify(request, reply):
            if b"approx_" not in request:
                return reply
            answer = json.loads(reply)
            answer["rows"].reverse()
            return json.dumps(answer).encode()

        c.sql("CREATE TABLE t (k INT, n INT)")
        c.save("t", "p", 1, "k,n\n" + "".join(f"{n // 100},{n}\n" for n in range(300)))
        query = "SELECT approx_median(n) FROM t GROUP BY k ORDER BY k"
        must(c, "verify", query, url=relay(c))
        code, said = tool(c, "verify", query, url=relay(c, falsify))
        demand(code == 1, f"verify exits with {code} on medians in the wrong order: {said}")
