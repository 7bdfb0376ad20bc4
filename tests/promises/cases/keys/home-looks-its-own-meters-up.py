"""A worker asks nobody who owns the meters of which its shard has rows, neither at first nor after all workers have restarted.
With 40 million meters those look-ups overloaded the gateways. CONTROL=1 has no restart."""
import os
import re
import time

from lab import Cluster, case, demand


@case
def _():
    with Cluster(9) as c:
        assert c.healthy()
        c.sql("CREATE TABLE t (meter INT, ts TIMESTAMP, PRIMARY KEY (meter, ts)) WITH (time_column = 'ts')")

        def save(collector, minute, node):
            rows = "".join(f"{1000 * collector + nth},2026-01-01 00:{minute:02}:00\n" for nth in range(1000))
            return c.save("t", f"c{collector}", minute, "meter,ts\n" + rows, node=node)["snapshot"]

        workers = [f"n{nth}" for nth in range(3, 9)]
        replicas = {it["id"]: sorted(set(it["replicas"]) & set(workers)) for it in c.state()["partitions"]}
        homes = {}
        for collector in range(6):
            after = save(collector, 0, "n0") - 1
            homes[collector] = replicas[c.insist("GET", f"/v1/tables/t/batches?after={after}")["partition"]][:1]
        assert any(homes.values())
        # A replica that no query asks takes new rows into its table of series within eight seconds.
        time.sleep(10)
        for minute in 1, 2:
            for collector, home in homes.items():
                for node in home:
                    save(collector, minute, node)
                    page = c.insist("GET", "/metrics", node=node)
                    looked_up = re.search(r"^tallyfold_keys_looked_up_total (\d+)", page, re.MULTILINE)
                    demand(looked_up and looked_up[1] == "0", f"{node} has asked for the owners of its own meters: {looked_up}")
            if minute == 1 and not os.environ.get("CONTROL"):
                c.kill(*workers)
                c.start(*workers)
                assert c.healthy()
        demand(c.rows("SELECT count(*) FROM t") == [[1000 * (6 + 2 * sum(map(len, homes.values())))]], "rows are missing")
