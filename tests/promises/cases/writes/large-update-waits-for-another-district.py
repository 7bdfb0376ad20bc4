"""D10: a large UPDATE of one district needs only that district's partition. CONTROL=1 stops no node."""
# Nightly: a busy machine can miss one of its deadlines.
import json
import os

from lab import Cluster, case, demand


@case
def _():
    with Cluster(9) as c:
        c.sql("CREATE TABLE t (district INT, meter BIGINT, wh BIGINT) WITH (cluster_by = 'district')")
        for district in range(9):
            c.save("t", district, 0, f"district\n{district}\n")
        replicas = dict(c.rows("SELECT id, replicas FROM system.partitions"))
        voters = {node for node, in c.rows("SELECT id FROM system.nodes WHERE voter")}
        away = min((nodes for nodes in replicas.values() if "n0" not in nodes), key=lambda nodes: len(voters & set(nodes)))
        listed = map(json.loads, c.call("GET", "/v1/tables/t/batches")[1].splitlines())
        district = next(line["producer"] for line in listed if replicas[line["partition"]] != away)
        for seq in range(1, 11):
            c.save("t", district, seq, "district,meter,wh\n" + "".join(f"{district},{meter},{seq}\n" for meter in range(30_000)))
        if not os.environ.get("CONTROL"):
            c.kill(*away)
        c.insist("POST", "/v1/query", {"sql": f"SELECT sum(wh) FROM t WHERE district = {district}"})
        status, reply = c.ask(f"UPDATE t SET wh = wh + 1 WHERE district = {district}", timeout_ms=20_000)
        demand(status == 200, f"the district can be read, but its update gets {status} {reply}")
