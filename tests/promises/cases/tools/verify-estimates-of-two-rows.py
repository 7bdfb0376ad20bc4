"""P57: the estimates of a row must belong together. A relay swaps those of one column between two rows."""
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
            first, second = answer["rows"][:2]
            first[1], second[1] = second[1], first[1]
            return json.dumps(answer).encode()

        c.sql("CREATE TABLE t (k INT, n INT)")
        c.save("t", "p", 1, "k,n\n" + "".join(f"{n // 100},{n}\n" for n in range(3000)))
        query = "SELECT approx_median(n), approx_median(-n) FROM t GROUP BY k"
        must(c, "verify", query, url=relay(c))
        code, said = tool(c, "verify", query, url=relay(c, falsify))
        demand(code == 1, f"verify exits with {code} on rows that are made of two: {said}")
