"""P59, P65: a token that 0.5 has made for 'raw.*' gains no table by the upgrade, also not for the requests that meet the nodes' start.

EARLIER names the binary of bb7305f1. CONTROL=1 has the clients wait until version 13 is active.
"""
import concurrent.futures
import time

from _releases import CONTROL, EARLIER, THIS, try_start, use
from lab import Cluster, case, demand, until


@case
def _():
    use(EARLIER)
    with Cluster(3, "--secure") as c:
        c.sql("CREATE SCHEMA raw")
        c.sql("CREATE TABLE raw.pay AS SELECT 777 AS n")
        token = c.insist("POST", "/v1/tokens", {"name": "collector", "rights": ["read", "write"], "tables": ["raw.*"]})["token"]
        requests = {
            "query": lambda node: c.ask("SELECT * FROM raw.pay", node, token=token),
            "batch": lambda node: c.call("PUT", "/v1/tables/raw.pay/batches/p/1", "n\n1\n", node=node, content_type="text/csv", token=token),
        }
        assert [request("n0")[0] for request in requests.values()] == [404, 403] and c.healthy()

        def verdict(request, node):
            deadline = time.monotonic() + 60
            while (reply := request(node))[0] in (0, 429, 503) and time.monotonic() < deadline:
                time.sleep(0.02)
            return reply

        c.kill(*c.nodes)
        use(THIS)
        if CONTROL:
            try_start(c, *c.nodes)
            assert until(lambda: c.healthy() and all(c.state(node)["version"]["active"] > 12 for node in c.nodes), 60)
        with concurrent.futures.ThreadPoolExecutor(6) as pool:
            replies = {f"{name} at {node}": pool.submit(verdict, request, node) for name, request in requests.items() for node in c.nodes}
            CONTROL or try_start(c, *c.nodes)
        allowed = [name for name, reply in replies.items() if reply.result()[0] == 200]
        demand(not allowed, f"the token is allowed its {allowed}, and raw.pay has {c.rows('SELECT * FROM raw.pay')}")
