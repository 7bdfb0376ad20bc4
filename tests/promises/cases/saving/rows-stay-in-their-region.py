"""A producer's rows lie in the region where its first batch arrived: when it sends elsewhere later, when its partition is down,
and after a repair. A region's last three workers cannot retire, and a node cannot move its site to another region."""
# Nightly: a busy machine can miss one of its deadlines.
import subprocess

from lab import BINARY, Cluster, case, demand, until


@case
def _():
    with Cluster(12, "--regions", "2", replace_after_ms=3000) as c:
        region_of = {name: node["region"] for name, node in c.nodes.items()}

        def rows_by_region():
            rows = {"r0": 0, "r1": 0}
            for partition in c.state()["partitions"]:
                demand({region_of[it] for it in partition["replicas"] + partition["leaving"]} == {partition["region"]}, f"it spans regions: {partition}")
                rows[partition["region"]] += partition["rows"]
            return rows

        demand(dict(c.rows("SELECT id, region FROM system.nodes")) == region_of, "system.nodes has other regions than cluster.json")
        c.sql("CREATE TABLE t (n INT)")
        c.save("t", "even", 0, "n\n1\n1\n1", node="n0")
        for seq, node in enumerate(["n1", "n0", "n8", "n9"]):
            c.save("t", "odd", seq, "n\n1", node=node)
        demand(rows_by_region() == {"r0": 3, "r1": 4}, f"after the first batches: {rows_by_region()}")

        home = next(it for it in c.state()["partitions"] if it["rows"] == 4)
        c.kill(*home["replicas"])
        c.save("t", "odd", 4, "n\n1", node="n0")
        demand(rows_by_region() == {"r0": 3, "r1": 5}, f"after a diversion: {rows_by_region()}")

        dead, *back = home["replicas"]
        c.start(*back)
        demand(until(lambda: all(dead not in it["replicas"] + it["leaving"] for it in c.state()["partitions"]), 120), f"{dead} was not replaced")
        demand(rows_by_region() == {"r0": 3, "r1": 5}, f"after a repair: {rows_by_region()}")
        demand(c.insist("POST", "/v1/query", {"sql": "SELECT count(*) FROM t"})["rows"] == [[8]], "rows are missing")

        moved = subprocess.run([BINARY, "node", "--config", c.folder / dead / "node.toml", "--region", "r0"], capture_output=True, text=True, timeout=60)
        demand(moved.returncode and "lies in region" in moved.stderr, f"a node in another region than its site: {moved.stderr[-300:]}")

    with Cluster(6, "--regions", "2") as c:
        done = subprocess.run([BINARY, "cluster", "retire", "--dir", c.folder, "--node", "n5"], capture_output=True, text=True, timeout=60)
        demand(done.returncode and "add a node first" in done.stderr, f"one of a region's three workers: {done.stderr}")
