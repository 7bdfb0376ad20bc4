"""P46: queries that wait for a partition which is out of reach keep no query out that needs only the others.

CONTROL=1 has only a few wait.
"""
import json
import time

from lab import Cluster, case, demand
from _overload import CONTROL

PRODUCERS, WAITERS = 40, 10 if CONTROL else 400


@case
def _():
    with Cluster(18) as c:
        c.sql("CREATE TABLE r (meter BIGINT, ts TIMESTAMP, wh INT, PRIMARY KEY (meter, ts)) WITH (time_column = 'ts')")
        for meter in range(PRODUCERS):
            c.save("r", meter, 0, f"meter,ts,wh\n{meter},2027-01-01,{meter}\n")
        assert c.healthy()
        homes = {int(it["producer"]): it["partition"] for it in map(json.loads, c.insist("GET", "/v1/tables/r/batches").splitlines())}
        replicas = {it["id"]: it["replicas"] for it in c.state()["partitions"]}
        away = next(meter for meter, home in homes.items() if all("gateway" not in c.nodes[it]["roles"] for it in replicas[home]))
        near = next(meter for meter, home in homes.items() if not {*replicas[home]} & {*replicas[homes[away]]})
        query = lambda meter: {"sql": f"SELECT max(wh) FROM r WHERE meter = {meter}", "cache": False}
        for _ in range(5):
            assert c.sql(**query(away))["rows"] == [[away]]
        c.kill(*replicas[homes[away]])
        waiters = [c.connection("n0", 60) for _ in range(WAITERS)]
        for waiter in waiters:
            waiter.request("POST", "/v1/query", json.dumps(query(away) | {"timeout_ms": 50_000}), {"Content-Type": "application/json"})
            time.sleep(0.01)
        time.sleep(3)
        status, answer = c.ask(**query(near))
        demand(status == 200 and answer["rows"] == [[near]], f"a query that needs no partition which is away got {status} {answer}")
        c.start(*replicas[homes[away]])
        replies = [waiter.getresponse() for waiter in waiters]
        answers = [json.load(reply)["rows"] for reply in replies if reply.status == 200]
        demand(answers and all(rows == [[away]] for rows in answers), "those that waited got wrong answers, or none")
