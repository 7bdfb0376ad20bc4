"""P57: no chance excuses a median that lies far beyond all values. A relay falsifies it."""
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
            answer["rows"][0][1] = 1_000_000
            return json.dumps(answer).encode()

        c.sql("CREATE TABLE t (k INT, n INT)")
        c.save("t", "p", 1, "k,n\n" + "".join(f"{n // 100},{n}\n" for n in range(300)))
        query = "SELECT k, approx_median(n) FROM t GROUP BY k"
        must(c, "verify", query, url=relay(c))
        code, said = tool(c, "verify", query, url=relay(c, falsify))
        demand(code == 1, f"verify exits with {code} on a median of 1000000: {said}")
